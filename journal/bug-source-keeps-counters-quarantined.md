# A source kept recovered counters quarantined, and never alarmed

**Found by** an independent check of the core, with `replay` and on a cluster.

**How it showed.** 25 adjacent counters misreported for 100 s, or clipped beside 30,000 cps. A source of 100 cps arrived among them a minute after
they had recovered, and raised no alarm in 55 minutes. They stayed listed as faulty.

**Cause.** A counter returned only once it read its remembered rate, which the source prevented.

**Fix.** High Poisson counts keep a counter out only if its fault explains them: `high`, `bursting`, or `overloaded` while known sources still add 200 cps.
Any other counter returns after its usual hold, and the classifier judges its step. All 40 replays of five faults, with 0, 10, 100 or 1,000 cps, pass the check's checker.

**Cost.** The alarm waits for that hold, 2 minutes after a first fault. A counter that recovers at a higher level is tested like any other that steps up.

**Test.** `tests/engine/test_quarantine_release.py`.
