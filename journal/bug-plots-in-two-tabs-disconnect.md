# Plots in two tabs disconnected the console

- **Found by:** an independent tester of the clients.
- **Symptom:** While six plots waited for a region, neither tab could fetch the overview, so neither showed a new alarm.
- **Cause:** The limit of three requests was for each tab, but the six connections are the browser's.
- **Fix:** Each plot holds one of three Web Locks, which a desk's tabs share.
- **Cost:** A plot can wait for another tab's.
- **Test:** `tests/desk/console/test_outages.py`, `test_plots_in_several_tabs_leave_the_overview_a_connection`.
