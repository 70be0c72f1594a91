# The incident report contradicted itself

**Found by** an independent check of the console, in Chromium.

**How it showed.** It had "No significant movement" beside "moved by 29 m", distances from the first estimate, a plot
that ended before the rise, and no escalation or closing.

**Cause.** The console had its own test of movement, with summed radii and only the first and last estimates. Only the
counts around the onset were fetched.

**Fix.** The desk gives `displacement_m`, by the test that makes an incident sound, and `changed_s`. The report adds the
counts around that change, measures from the shown position, and lists the escalations and the closing.

**Cost.** The report of a changed incident fetches up to 964 more readings by radio, and reloads them while their window
grows.

**Tests.** `tests/desk/console/test_report.py`.
