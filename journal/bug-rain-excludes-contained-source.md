# Rain excluded a source in a container

**Found by** the `container` campaign, seeds 2000148, 2000199 and 2000203: `clear` came 1 to 3 hours after the arrival, as the rain decayed.

**Cause.** The container left 56 to 72% of the excess. The comparison with the last dry rates is repeated through a shower, assumed a source in
the open, and reached limits of 3.3 to 3.4 cps against the target of 3.5. The test for an excess sees such a source only in dry counts.

**Fix.** In rain that comparison must exclude half of the target. Seeds 2000148 and 2000203 pass.

**Cost.** In six `rain-clear` seeds from 3410000, the time that is `clear` fell from 43.8 to 37.3% in a learned shower, and from 17.4 to 17.0% in a first one.

**What failed.** A share of 0.75 in the step test too passes all three seeds, but leaves 30.9 and 8.4%.

**A second cause, in 2000199.** The source held its cell's limit at 3.8 cps. Rain had made that covered cell slow, and a slow cell whose limit is
near the target after an hour counted as blind. Now a cell that its detectors cover in dry weather is never waived. In 16 `rain-clear` seeds from 3520000,
the time that is `clear` fell from 38.9 to 38.7% in a learned shower, and from 30.0 to 29.9% in a first one.

**Three seeds that still fail have other causes.**

| Seed | Cause |
|---|---|
| 2000049 | The source is in a blind cell. The suspicion that the check counts began with the fault of its only detector, 33 s later. An oracle has z = 3.9 before that fault, so no test can find it. |
| `container` 3532000 | It arrives in a first shower, and its container leaves 0.9, 1.2 and 0.8 cps of 4.6, 2.3 and 2.2. At the `clear`, the unknown rain responses still give each an error of 1.0 to 1.2 cps. An oracle that knows that template and the field has z = 1.6, so no test can find it then. It is an `unverified` item 89 minutes later. |
| 2000511 | No `clear` is false, and the source has one id. The other is the alarm of a departing stack (`bug-departing-stacks-alarm.md`), 56 m away and 81 s before the source arrives. |

**Tests.** `tests/engine/test_contained_sources.py` and `tests/known_issues/test_campaign_seeds.py`.
