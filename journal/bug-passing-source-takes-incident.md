# A source that passed or parked took a standing source's incident, which then ended

**Found by** an independent check of the record of requests (`restart_after_passing_source_ends_incident.py`).

**How it showed.** A listed 35 cps source drove past a listed 5 cps one, and all nodes restarted. The standing incident
took the moving estimate, and ended as `signal_lost` when that source left. With no fault, a source that parked within 25 m
took the id in 18 of 24 sites, and in 6 of them nothing was listed for a time after it had left.

**Causes.**

1. A standing incident is `ending` from even odds of a change on, which a passage or a gap often gives for a second.
   Any listed track nearby was then merged into it.
2. A moving track stands once it rests, or when its readings stop. Two standing tracks within 0.7 spacings were merged,
   and the stronger survived. Its end then ended both.
3. A standing source was fitted again to readings in which the other had left. The fit took that excess for its own.

**Fix.** A listed track is not merged into an incident whose own source has stood for 45 s and has not ended. A source that was
listed as moving never merges with one that stood for 45 s before it appeared. An estimate uses only the readings since another
source last left its detectors.

In the engine alone, with an outage and a backfill, 13 of 60 sites failed before and none does now. Of 30 sites with a parked
source none is silenced, and in one the two incidents exchange their sources.

**Wrong guess.** That a rebuilt track lacks a citation. It has one: the outage is the trigger, not the restart.

**Cost.** A parked source that drives off, and gets a second id before its end is seen, keeps both until then.

**Test.** `tests/engine/test_passing_sources.py`.
