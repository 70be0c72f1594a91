# A source between walls was quarantined away, and then `clear`

Found by an independent test of the engine. An independent model of streets had the same miss, with a source in a garage.

## How it showed

A source of 20 cps stood 3 to 15 m from a detector, and walls passed 2% to all but two. It had no alarm in 29 minutes on 17 of 20 sites, and 9 were `clear` while both detectors read high.

## Cause

Two faults explained the counts better than a source in the open. The detectors were quarantined in turn, and the hidden ring then excluded a source.

## Fix

`joint_steps.py` alarms on a doubled detector whose neighbors step by much less. `high_detectors.py` lists a circle for other adjacent high detectors, and for one that has doubled.
[The design](detectors-that-rise-together.md) has the options, the false-alarm budget and the cost.

On 30 fresh sites from seeds 6101000 and 6105000, none was `clear`, and 29 alarmed within 90 s.

## What failed

- The thirtieth site had only a circle. The rule excluded any step after an outage, as a restart, although only the doubled detector lacked readings. It now excludes only the neighbors that shared the outage, and that site alarms.
- I first left out the circle of every step that began before a source within 1.5 spacings. An independent test accepted an unrelated incident there, and got `clear` over a detector at 8 times its level.
  Only a step within 45 s of that source's arrival is now left out, and the acceptance of an incident ends no such circle.

## Test

`tests/engine/test_source_behind_walls.py`
