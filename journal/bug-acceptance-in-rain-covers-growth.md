# An item that grew in the rain in which it was accepted got `clear`

**Found by** the independent tester of the engine, with `replay`.

**How it showed.** An excess of 3.5 cps was accepted as rain began, grew to 8 cps in that rain, and stayed under `clear` for good.

**Cause.** The first dry residual after an acceptance became background, whatever had grown since. Until then its circle was not tested.

**Fix.** Each comparison in rain bounds the accepted excess (`LongTermRates.ceilings_cps`). What exceeds the bound is tested, in rain and after it.

**Limit.** While it rains, the errors of the rain responses hide a growth of about the target. In ten hours of rain, growth to 12 cps
ended `clear` within 2.2 hours of its start on 3 of 3 sites. Growth to 8 cps ended it only with the rain.

**Test.** `test_an_acceptance_in_rain_covers_no_later_growth` in `tests/engine/test_gradual_sources.py`. The limit is in `tests/known_issues/test_open_gradual.py`.
