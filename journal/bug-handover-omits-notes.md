# The handover omitted notes and a quarantined detector

**Found by** an independent check of the console, in Chromium.

**How it showed.** A note from before a Threat was missing, and so was a detector whose item was closed while it was
still quarantined.

**Cause.** The table dropped all text from before the last disposition, lest it contradict that. Only open items were
listed.

**Fix.** The handover shows every note of an open incident, and History the newest. Void dispositions stayed out (bug-handover-omits-void-records.md).
`closed_inspections` lists the closed items whose detectors have not recovered.

**Tests.** `tests/desk/console/test_records.py`.
