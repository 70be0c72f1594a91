# A listed source was discarded or merged after a later change

**Found by** an independent check of the core, with `replay`.

**How it showed.** 20,000 cps fell to 400 cps: the incident ended, and a ghost 350 m away replaced it. And 20 cps, 140 m from 1,000 cps,
were merged 7 minutes after their alarm as further sources came and went, on 9 of 12 seeds.

**Cause.** The attribution test compares the mean since the onset with the present sources. After a later step it fits none of them, and
the misfit passed for a distant source or for scatter.

**Fix.** A track that has passed its first 24 s of tests is not tested across a later step of a source. A weakened source explains as much as it
once added. Six seeds of each script now pass.

**Cost.** A ghost that is first recognizable after such a step stays until its counts end.

**Tests.** `tests/engine/test_changed_sources.py`.
