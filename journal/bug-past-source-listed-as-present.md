# A source that had left in an outage was listed as a faint present one

**Found by** a workload that the developers do not see: incidents opened as `threshold_crossed`, minutes after their source had left. It repeats in
`tests/engine/builders/outages.py`, most often while a leader has no time for reruns.

| Cause | Fix |
|---|---|
| The classifier fits a step up to the present, which dilutes 40 cps for 15 s to 3 cps. It was refused only if the last 16 s spoke against it. At 3 cps they are nearly a coin's toss, and the test is repeated every second. | While its onset's page awaits a rerun, the later half of the step must also show the source, by 6.9 nats. |
| The scene had no such test. | It uses the same one. |
| The scene kept what it had fitted to a partial backfill: a standing source under a shadow that cancels it. That alarmed a minute after the rerun had masked the real stay, and never ended. | A change from a rerun removes the scene's components within a spacing. |
| A departure in an outage is dated only to within that outage. The scene took its middle, and fitted the rest as a source that a shadow cancels, which alarmed 5 and 10 minutes later. | Where a source has left at an unknown time, the scene adds none if the counts since then exclude half of its signal. |

**Still open.** Two visits to one place, of which a backfill shows a part, once passed for a pulsed source and were listed again (1 of 130 schedules).

**What failed.** Requiring 6.9 nats of the last 16 s, when those are half of the step, delayed a real replacement until it took the first source's id.

**Cost.** A faint source that arrived in an outage and is still there can wait for a few more seconds of readings, or for the rerun.

**Tests.** `tests/engine/test_outage_schedules.py`. The last row's seed failed at d646a293, and passed there with its fix. Later changes of the scene's search let it pass without.
