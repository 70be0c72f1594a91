# Revoking an earlier release's acceptance of a border source opened further ids

**Found by** an independent check of the operator's tools.

**How it showed.** After an upgrade and a revocation, the neighbor opened its own id, with a notice, and the accepted one merged into it.

**Cause.** A region that finds the source again after a restart takes its id from the acceptance, and those of 2287582 have none.

**Fix.** The desk names the incident in the revocation, from its operator record.

On seeds 3410000 to 3410015, with all nodes restarting before their checkpoints, further ids fell from 16 to 6.

**A further cause.** The one-sided estimate can leave two tracks, since `restore_estimates` needs the accepted strength, which the old log lacks.
The neighbor left only the first to the owner. Now it leaves all that the acceptance covered. Of the first 12 of those seeds, 1 has a further id, against 3.

**The owner's second track.** The owner must list a second covered track, because an old acceptance has no limit and can cover a second source.
So it must not get one. It has the strength that the acceptance lacks, in the accepted incident's last record, and `restore_estimates` now uses that.
On seeds 4420200 to 4420239, further ids fell from 5 to 1, and there is none on the next 20. In that one (4420224) the accepted estimate
was itself 13 m off, so restoring it leaves an excess. That seed gets a second id with an acceptance of this release too.

Giving the stored acceptance an id and a limit was not tried: it would stop covering the other sources in its circle.

**Tests.** `tests/desk/test_released_acceptances.py` and `test_released_border_acceptance.py` in `tests/engine`.
