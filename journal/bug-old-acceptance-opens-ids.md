# Revoking an earlier release's acceptance of a border source opened further ids

**Found by** an independent tester of the operator's tools.

**How it showed.** After an upgrade and a revocation, the neighbor opened its own id, with a notice, and the accepted one merged into it.

**Cause.** A region that finds the source again after a restart takes its id from the acceptance, and those of 2287582 have none.

**Fix.** The desk names the incident in the revocation, from its operator record.

On seeds 3410000 to 3410015, with all nodes restarting before their checkpoints, further ids fell from 16 to 6.

**A further cause.** The one-sided estimate can leave two tracks, since `restore_estimates` needs the accepted strength, which the old log lacks.
The neighbor left only the first to the owner. Now it leaves all that the acceptance covered. Of the first 12 of those seeds, 1 has a further id, against 3.

**Still open.** That one is opened by the owner, and is gone after 150 s. The owner must list a second covered track, because an old acceptance
has no limit and can cover a second source.

**Tests.** `tests/desk/test_released_acceptances.py` and `tests/engine/test_released_border_acceptance.py`, with an expected failure.
