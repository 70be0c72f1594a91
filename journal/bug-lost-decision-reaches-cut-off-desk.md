# A desk that missed a resume takes decisions from the lost log (open)

**Found by** the simulation campaign: seed 7590 at b442786, without delays, replacements or omissions. Later
commits pass that seed only because their timing differs.

**How it showed.** A second resume committed at 3726.9 s, on node-0 and node-1. At 3727.3 s node-2 restarted with
the lost log of epoch 1. Desk-0, which had been cut off, fetched that log's decision 2 from node-2 at 3728.3 s.

**Cause.** `RegionLink._observe_position` rejects a lost log only by the highest term that the desk has seen.
Reports carry the sender's applied position, and none with the new term had reached desk-0. A replica answers a
`DecisionRequest` from its store even if it has heard no leader since its start, and the desk delivers the reply
without a quorum's confirmation. One resume is enough. Release 2287582 fails the same check, if the desk is cut
off just before the `resume` command.

**Afterwards.** When the desk sees the new epoch, it replaces each lost decision with the log's own. Until then,
its readers get decisions that the log lacks.

**Proposed fix, not tried.** Deliver a `DecisionReply` only through the newest sequence that a quorum has
confirmed to this desk, and keep the rest undelivered; a higher term already discards those. The cost: a desk that
reaches only a minority could not fetch an alarm that it has missed.

**Test.** `tests/region/test_open_lost_log.py`: the delivery is a strict expected failure. A desk that has seen the
resume takes nothing, and the replacement passes.
