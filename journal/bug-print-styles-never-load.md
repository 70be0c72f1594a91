# A fourth tab of the console could fail to finish loading

**Found by** the project's own browser test of plots in several tabs, which timed out once in about 30 runs while it waited for a tab's `load` event.

**Cause,** inferred from the desk's open requests and not reproduced at will. A browser has six connections to a desk. Three plots and four tabs' polls need seven, so a poll is always waiting.
A style sheet whose `media` does not match has the lowest priority, and so never got a connection once the new tab's poll had begun.

**Fix.** The print styles are an ordinary style sheet with an `@media print` rule, so they load before the script starts.

**Wrong guess.** The desk's new fetch of evidence at an alarm seemed to add requests, but the test's desk does not run it.

**Test.** `test_plots_in_several_tabs_leave_the_overview_a_connection`, unchanged. It shows the fault only by chance.
