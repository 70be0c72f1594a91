# A source that arrived seconds after another had left took its incident

**Found by** the `succession` campaign, seeds 2000211 and 2000244, and the `removal` campaign, seed 2000123.

**How it showed.** The incident of a source that had left described its successor, 100 m or more away. In rain, a removed source
was restated 46 m away, 26 minutes after its removal.

**Cause.** The change test had no hypothesis of an ending plus something else, so "changed" won. Its fit was refused at
first, until a weak fit or a slow path bridged the distance.

**Fix.** A slow path must also beat the source's own signal followed by another standing pattern. Once a change is too old for any
path, a fit over a spacing away ends the track if it is significantly weaker, or has under 25 nats. What remains is tested as a new source.

**What failed.** Ending the track whenever that fit is refused and the rise is over a spacing away. A
parked source that drives off got a second id in 2 of the 4 seeds of `tests/engine/test_motion.py`.

**Cost.** A faint source that is carried over a spacing, without being seen on the way, can get a new id.

**Tests.** `tests/evaluation/composed/test_recorded_seeds.py`; the three seeds in `tests/known_issues/test_campaign_seeds.py`.
