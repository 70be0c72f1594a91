# A brief source in an outage counted as an accepted one 64 m away

**Found by** the tests of [an earlier fix](bug-standing-source-listed-as-past.md), in 2 of about 40 sites.

**Cause.** In each second an incident's trail belongs to the nearest source of the rerun. A standing source's trail lags by up to a page, so in the newest seconds
the brief source was the only one there.

**Fix.** A source that stands in the rerun holds its place up to the rerun's present. A source also matches no incident that another source of the same rerun has
been given, and none whose timely strength does not fit.

**Cost.** A moving source that the rerun loses and finds again gets a second id, as it would on time.

**Test.** `tests/engine/test_replaced_sources.py`; one of its three seeds failed before.
