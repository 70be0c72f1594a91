# A half-silent region was never unwatched

**Found by** the independent check of the clients.

**How it showed.** With 75% of its detectors silent, a region with the reason `neighbor_source` stayed
watched.

**Cause.** Silent detectors were counted only under `alarm`, and four reasons outrank `detectors_silent`.

**Fix.** Silence has its own timer, whatever the verdict. An unknown value neither starts nor ends it.

**Cost.** None.

**Tests.** `tests/desk/test_current_values.py`: `test_half_silent_region_is_unwatched_under_any_reason`.
