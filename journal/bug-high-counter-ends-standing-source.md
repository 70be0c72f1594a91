# One high counter ended the incident of a source that still stood

**Found by** an independent test of the engine (TE2). Release 0.5.0 has it too.

**How it showed.** A counter read 200 cps high, and was quarantined. A source of 7 cps, 55 to 70 m away, alarmed and stayed. At the next long-term comparison it ended as `signal_lost`,
on 6 of 10 sites, and was unlisted for up to 19 minutes.

**Cause.** That comparison keeps the counters that are quarantined as high, because a growing source passes for such faults. It also fits a field of rain. I infer that the step lifted that field, which then cancelled the source.

**Fix.** Before a source counts as weaker, it is tested again with no weight on the quarantined steps that it cannot explain. The test of a growth still uses them. On 8 fresh sites from seed 6700000, no incident ended.

**What I nearly did.** An infinite variance gives `0 * inf` in `_separate_source`, and a step of 0 would release the counter from its quarantine. So only the variance changes, to a finite value.

**Tests.** `tests/engine/test_source_beside_high_counter.py`; three of its six standing cases failed before.
