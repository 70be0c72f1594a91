# A desk that missed a resume takes decisions from the lost log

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

**Fix.** While no quorum confirms its status, a desk fetches decisions but delivers them only through the last that lists or ends an
incident. A higher term discards the rest. Pushes wait too, because a cut-off leader retransmits them. A desk that starts empty takes
everything until its first confirmation, and one that lacks more than its buffer of 192 takes the older ones.

**No fix for alarms.** The proposal was to deliver only confirmed sequences. But one reachable node looks the same whether the
others are dead or resumed, so that rule would withhold a committed alarm for as long as the outage lasts. A lost alarm rested on real counts,
and is replaced and marked afterwards.

**Cost.** In an outage, a desk that had been cut off shows an earlier `sequence`, under `undecided`.

**Tests.** `tests/region/test_missed_resume.py`. The lost alarm is expected to fail, beside the test that it cannot be told from.
