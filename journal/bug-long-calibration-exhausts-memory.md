# Weeks of calibration counts exhausted the memory, and left a plan without a calibration

**Found by** an independent test of files and reports (FI10).

**How it showed.** `plan --counts` on 30 days of 100 detectors ended in a `MemoryError` within 4 GiB. The plan was already written, and blocked the rerun.

**Cause.** A region's calibration holds all its seconds, at 1.3 GB a week. `plan` wrote its files first.

**Fix.** `plan` calibrates before it writes anything. It uses the newest 2^26 counts of a region and says so, and runs only as many workers as hold four times that.
The background's reference forgets within a week, so older counts add little.

**Rejected.** Only the last day: a source that arrived two days before the end would no longer be named. Cleaning in chunks: the cleaner compares each period
with the median of all.

**Cost.** A detector whose counts all precede that window gets no calibration. `up --calibration-s` still holds all that it is told to.

**Tests.** `tests/runtime/test_calibration_counts.py`.
