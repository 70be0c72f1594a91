# `status --wait-s` passed while a replaced node lacked its archive

**Found by** a second independent check of the operator's tools.

**How it showed.** Replacing three nodes in turn, with a successful wait after each, deleted all 140,463
readings.

**Cause.** The wait tested only each node's state.

**Fix.** It also requires `missing_archive_count` to be 0.

**Cost.** After a replacement it fails until the repair ends, which can take days.

**Tests.** `tests/desk/test_current_values.py`:
`test_region_is_not_ready_with_stale_health_or_an_incomplete_archive`.
