# `replay` hid a source in its calibration, and called healthy detectors faulty

**Found by** an independent test of files and reports (FI5).

**How it showed.** 30 cps stood for 10 minutes of a calibration. The summary had "0 incidents", and three detectors that "read high".

**Cause.** Only `plan` scored the calibration's counts. The cleaner takes any local rise for a counter's fault, also under `plan`.

**Fix.** `replay` scores a region's calibration if the cleaner has discarded a raised period there, and prints the arrivals as `plan` does.
Both remove the past `high` faults that a found source explains.

| 100 detectors, 1,800 s, on a busy machine | CPU |
|---|---|
| Learning | 0.19 s |
| The test for a raised period (chosen) | 0.05 s |
| Scoring every calibration (rejected) | 1.8 s |

The test fired in 8 of 8 runs each with 3.5, 10 and 30 cps for 600 s, and in 0 of 8 without a source.

**Cost.** A source that raises no detector's mean of 64 s by over four standard deviations can be named only by `plan`.

**Tests.** The last two of `tests/runtime/test_calibration_counts.py`.
