# An item that grew in the rain in which it was accepted got `clear`

**Found by** the independent check of the engine, with `replay`.

**How it showed.** An excess of 3.5 cps was accepted as rain began, grew to 8 cps in that rain, and stayed under `clear` for good.

**Cause.** The first dry residual after an acceptance became background, whatever had grown since. Until then its circle was not tested.

**Fix.** Each comparison in rain bounds the accepted excess (`LongTermRates.ceilings_cps`). What exceeds the bound is tested, in rain and after it.

**Second cause.** In ten hours of rain, growth to 8 cps ended `clear` only with the rain. The smoother had learned it as responses of 1.2 to 1.5, which the comparison subtracted,
and the modeled error of the rain was twice the scatter of the detectors. The comparison now keeps the responses of the last dry time, and lowers that error to the measured one.
That gave the peak 10 of the 20 nats that a search in rain needs. An accepted circle needs no search, so it is tested by itself, and `clear` ends as the growth reaches 3 cps.
On 28 sites without a source, through a shower and 90 minutes after it, the time `clear` and the items did not change.

**Tests.** `tests/engine/test_gradual_sources.py` and `tests/known_issues/test_open_gradual.py`.
