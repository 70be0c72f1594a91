# A passing source took a standing source's incident, which then ended (partly open)

**Found by** the independent tester who checked the record of requests (`restart_after_passing_source_ends_incident.py`).

**How it showed.** A listed 35 cps source drove past a listed 5 cps one, and all nodes restarted. The standing incident
took the moving estimate, and ended as `signal_lost` when that source left.

**One cause.** A standing incident is `ending` from even odds of a change on, which a passage or a gap often gives for a second.
Any listed track nearby was then merged into it, unless that had arrived 45 s before the incident's `last_s`. But a standing
source's `last_s` stops with its estimate, so that guard never applied.

**Fix.** A listed track is not merged into an incident whose own source has stood for 45 s and has not ended.

In the engine alone, 3 of 39 sites failed with a restart and 1 without. None of the first 20 does now, which include all three.

**Open.** I took that for the whole bug, but on the live cluster the script still ends 8 of 12 incidents (one run). The test's
restarted engine has all readings since the calibration. The tester's diagnosis is of a track that is rebuilt without a citation:
it is fitted again to readings that hold the passing source, or absorbs that source's track. That is neither fixed nor tested.

**Cost.** A parked source that drives off, and gets a second id before its end is seen, keeps both until then.

**Test.** `tests/engine/test_passing_sources.py`.
