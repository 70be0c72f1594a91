# Two standing sources in different regions shared one id

**Found by** an independent check of the core, on a live cluster without a fault. The release has it too.

**How it showed.** A moving source was lost. 80 and 110 s later, two others arrived 354 m apart, and both regions listed theirs under the lost id. The desk showed one.

**Cause.** A lost source's speed bound lasts 3 minutes, even once a neighbor lists its id for a standing source. And nothing resolved an id that two regions
listed at distant positions: at most one of them released it, which left its source unlisted for 45 s or more.

**Fix.** A standing track continues no id that a neighbor lists as standing elsewhere. If two regions continue one together, the higher number hands the id over
and opens a new incident in the same decision; the lower does so after 18 s. The region between two that are not adjacent relays such a report.

**Cost.** A source that has stopped is relayed for 6 minutes. The id may pass to the second of the two sources.

**Not covered.** Two sources that are both moving under one id.

**Tests.** `tests/engine/test_shared_ids.py`. The check's seeds 1 and 2 pass on a live cluster.
