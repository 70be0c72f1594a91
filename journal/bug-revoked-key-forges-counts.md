# One count in 15 under a revoked key entered the log, without a report

**Found by** an independent check of the operator's tools: 13 such counts were archived while a relay still carried the device.

**Cause.** A count's tag has 15 values, and a revoked key's tag causes no report. Its holder could therefore try without limit.

**Fix.** A count whose tag fits both the current and an excused revoked key is not accepted. The replica requests that second as a run,
whose tag is long. It does so also beyond the slot's head; without that, a detector's last count was never delivered.

**Rejected.** Distrusting a slot for 180 s after an excused tag: that leaves a silent try every 180 s.

**Cost.** Only for replaced detectors. Delay to the commit in a simulated region of 100, over 300 s; no reading was lost:

| Replaced | 90% | 99% |
|---|---|---|
| None, or 5 once | 0.5 s | 3.6 s |
| All, once | 1.9 s | 7.7 s |
| All, three times | 4.0 s | 8.9 s |

**Tests.** `test_no_count_of_a_revoked_key_enters_the_log` and `test_a_replaced_detector_delivers_its_last_count_whatever_its_tag` in
`tests/protocol/mesh/test_stolen_keys.py`.
