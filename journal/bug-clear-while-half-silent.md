# `clear` lasted up to 48 s after 60% of the detectors fell silent

**Found by** a second independent check of the core.

**How it showed.** Confirmed statuses stayed `clear` for up to 48 s.

**Cause.** The engine tests silence only at the end of a 32 s page.

**Fix.** Each replica tracks silence from its applied readings and reports it with every confirmation.
The desk then withdraws `clear`. A review within the page was not built: it would not reach a desk that
hears only followers during an alarm. The logged decision still follows at the page's end.

**Cost.** One byte in each report.

**Tests.** `tests/desk/test_current_values.py`: `test_half_of_the_detectors_are_silent_after_18_s`,
`test_health_is_current_only_while_its_leader_answers`.
