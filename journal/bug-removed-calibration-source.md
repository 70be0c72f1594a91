# A source raised no alarm where one in the calibration had been removed

**Found by** an independent check of the operator's tools.

**How it showed.** A 35 cps source in the calibration was listed and removed, the plan was revised with new counts, and the circle was accepted. A
source of 5 or 10 cps there then raised no alarm in 1,200 s. After an unlisted 10 cps source, a replay was `clear` over the next one.
After one of 1,000 cps, half of 64 detectors stayed quarantined as `low`.

**Cause.** The engine stored the removal as obstructions and `low` faults, so the levels kept the source, and the next arrival ended an
obstruction. A node with a checkpoint never read a new calibration.

**Fix.** `engine/calibration_removal.py` tests the drops below the long-term rates, every 512 s. A source's shape must lead every obstruction and fault
by 6.9 nats, together with the odds that the levels fit their neighbors' better after the drop. The removal then becomes a source that has ended: it leaves
the levels, the long-term rates and the rain responses, and its obstructions, quarantines and yard sites are withdrawn. That also repairs a stored checkpoint.

Sites of 12 (64 detectors, siting spread 12%) on which a 4 cps source alarms an hour after the removal:

| Removed (cps) | 5 | 10 | 35 | 150 | 1,000 |
|---|---|---|---|---|---|
| Before | 0 | 0 | 0 | 0 | 0 |
| With this fix | 6 | 12 | 12 | 12 | 12 |

**What failed.**
- Testing the drop on the rates before it. The rain field then explains a strong source, so the test runs backward in time.
- Taking any source-shaped drop in a listed circle for a removal. A stack beside a source that still stood alarmed as it left.
- The alarm test took the unknown level under the removed source for a dip that the next source ends. Dips now start after that level is measured.
- Subtracting the model alone from a detector that is not read, and keeping a ghost track that the removal had made. That raised a false alarm beside
  a border. Such a slot now learns again, and such a track is discarded. Of 28 shielded sources of 300 or 2,000 cps at a border, none then gave one.

**Cost.** None of 900 synthetic drops passed for a removal: 150 each of a stack, ten stacks, a ship, low counters, a flood and snow.
Nor did any in 78 campaign seeds from 3560100 (`false-clear`, `hotspot`, `strong`, `uneven`, `gradual`, `stacks`, `yard`).
The cells around a removal can become `unverified`, because a weaker source may have stayed.

**A lower margin from the target's strength on.** Most stacks fit a source of under 2 cps, and only a removal of about the target can hide one. These are recorded tests of
80 removals of 3.5 to 5.5 cps, and of 240 obstructions, a third of them wide and round (seeds from 5131000).

| Margin in nats | Removals found | Obstructions taken for one: any strength | From 2.5 cps |
|---|---|---|---|
| 6.9 | 32 | 0 | 0 |
| 4 | 53 | 0 | 0 |
| 2 | 70 | 5 | 2 |
| 0 | 77 | 37 | 12 |

A drop of 0.7 times the target now needs 3 nats. On 40 fresh sites (from 5132000), the source returns 20 minutes later: 7 end `clear`, against 10. Of 160 obstructions that leave, none alarms, and 110 end `clear`, against 111.

**Open.**
- Six of those 7 sources are 23 to 29 m from the nearest detector. Their drop fits a wide object within 2.4 nats, and the levels give under 1. The counts after the return are the calibration's, so the region answers as if the source had never left.
  A margin of 0 would list them, and 1 obstruction in 20 with them. I expected an oracle to show that nothing better exists. It did not: if it may assume the campaigns' narrow stacks, it finds all 400 removals at 1% of the stacks.
  So the limit is the prior of wide objects, and not the counts.
- The last 1 cps of a slow decay stays an obstruction, and slows alarms there as a stack does.

**Later.** `bug-source-soon-after-removal.md`, `bug-stack-taken-for-removal.md`, `bug-removal-forgets-stacks.md` and `bug-misdated-removal.md`.

**Tests.** `tests/engine/test_calibration_removal.py`, with an expected failure for each open case.
