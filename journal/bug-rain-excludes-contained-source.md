# Rain excluded a source in a container (partly fixed)

**Found by** the `container` campaign, seeds 2000148, 2000199 and 2000203: `clear` came 1 to 3 hours after the arrival, as the rain decayed.

**Cause.** The container left 56 to 72% of the excess. The comparison with the last dry rates is repeated through a shower, assumed a source in
the open, and reached limits of 3.3 to 3.4 cps against the target of 3.5. The test for an excess sees such a source only in dry counts.

**Fix.** In rain that comparison must exclude half of the target. Seeds 2000148 and 2000203 pass.

**Cost.** In six `rain-clear` seeds from 3410000, the time that is `clear` fell from 43.8 to 37.3% in a learned shower, and from 17.4 to 17.0% in a first one.

**What failed.** A share of 0.75 in the step test too passes all three seeds, but leaves 30.9 and 8.4%.

**Open.** The oracle here knows the position, the onset, the net excess and the true rain field, but not the drift or the detectors' rain responses.

| Seed | What is left | Oracle, in standard deviations |
|---|---|---|
| `container` 2000199 | `clear` while rain has made the source's cell blind | 8.0 |
| `false-clear` 2000445 | A ship arrives over the container, and cancels the rest. `clear` lasts 214 s. | 10.3, if it also knows the ship's shadow |
| `false-clear` 2000049 | The source is in a blind cell. The suspicion that the check counts began with the fault of its only detector, 33 s later. | 3.9 before that fault |
| `false-clear` 2000559 | The container cancels the nearest detectors' excess. `clear` lasts 64 s, and the alarm comes after 13 minutes. | 19, without drift |

So only 2000049 is shown to have no fix.

**Tests.** `tests/known_issues/test_campaign_seeds.py`.
