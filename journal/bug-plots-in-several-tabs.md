# Plots in several tabs could take all of the console's connections

- **Found by:** an independent check of the clients.
- **Symptom:** Plots that waited for a region in three tabs held five of the browser's six connections. A sixth would block the
  overview in every tab; that was not seen on a cluster.
- **Cause:** The limit of three requests was for each tab, but the six connections are the browser's.
- **Fix:** Each plot holds one of three Web Locks, which a desk's tabs share.
- **Cost:** A plot can wait for another tab's.
- **Test:** `tests/desk/console/test_outages.py`, `test_plots_in_several_tabs_leave_the_overview_a_connection`.
