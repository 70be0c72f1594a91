# A closed inspection item hid a further fault of its detector

- **Found by:** an independent check, as a suspicion. Shown with scripted health reports.
- **Symptom:** A detector that read low was repaired, and its item closed. It then stuck, and was not listed under To inspect.
- **Cause:** An item was rearmed only when its quarantine ended, which takes 2 minutes to a day of normal readings.
- **Fix:** A closed item is also rearmed when the report names another fault.
- **Not changed:** The same fault that returns within its quarantine gives the same reports as one that never ended. Handover lists that detector.
  After the quarantine it opens a new item, as before.
- **Cost:** An item whose fault changed while it was open is followed by one more.
- **Test:** `tests/desk/test_inspections.py`, `test_a_closed_item_is_followed_by_one_for_each_further_fault`.
