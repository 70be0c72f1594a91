# A source that arrives seconds after another has left takes its incident (open)

**Found by** the `succession` campaign, seeds 2000211 and 2000244.

**How it showed.** The incident of a source that had left described its successor, 100 m or more away.

**Cause.** The change test has no hypothesis of an ending plus another source, so "changed" wins. Its fit is refused at
first, until a weak fit or a path bridges the distance.

**What failed.** Ending the track whenever that fit is refused and the rise is over a spacing away. Both seeds passed, but a
parked source that drives off got a second id in 2 of the 4 seeds of `tests/engine/test_motion.py`. That is the commoner event,
so the change was not kept.

**Test.** An expected failure in `tests/evaluation/composed/test_recorded_seeds.py`.
