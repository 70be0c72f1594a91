# A node that had missed a revision led, and said `clear` over the added detectors

**Found by** a second independent check of the operator's tools.

**How it showed.** A node had no power while 16 detectors were added. Once it led, a 6 cps source among them raised
no alarm in 400 s, their readings were acknowledged, and nothing was flagged.

**Cause.** The scorer dropped the slots that its plan lacked, and no process read `ReplicaPlan.revision`.

**Fix.** Replicas report their revision to each other. A leader resigns once a follower with a later one has
caught up, at most once a minute. An engine that drops a slot withholds `clear`. The health view has
`has_outdated_plan`. A change of the `[detection]` table now raises every region's revision too.

**What failed.** Three designs were rejected without a run. A node that may never lead with an outdated plan would
stop a region whose only revised node dies. Withholding `clear` for the revision alone would do so in every rollout.
`status --wait-s` cannot fail on the flag, because it runs between the restarts of a rollout.

**Cost.** Up to two more elections after a rollout's first restart, and a byte in two messages.

**Tests.** `tests/region/test_outdated_plan.py`.
