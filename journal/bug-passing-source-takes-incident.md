# A passing source took a standing source's incident, which then ended

**Found by** the independent tester who checked the record of requests (`restart_after_passing_source_ends_incident.py`).

**How it showed.** A listed 35 cps source drove past a listed 5 cps one, and all nodes restarted. The standing incident
took the moving estimate, and ended as `signal_lost` when that source left.

**Cause.** A standing incident is `ending` from even odds of a change on, which a passage or a gap often gives for a second.
Any listed track nearby was then merged into it, unless that had arrived 45 s before the incident's `last_s`. But a standing
source's `last_s` stops with its estimate, so that guard never applied.

**Fix.** A listed track is not merged into an incident whose own source has stood for 45 s and has not ended.

**Wrong guess.** The tester and I blamed the restart. It only makes the even odds likelier: 3 of 39 sites failed with it, and 1 without.

**Cost.** A parked source that drives off, and gets a second id before its end is seen, keeps both until then.

**Test.** `tests/engine/test_passing_sources.py`.
