# `audit` learns a departed source as background (open)

- **Found by:** an independent tester of the audit's fixes.
- **Symptom:** 100 cps stands for 620 s and leaves. 80 s later, 12 cps arrives 80 m away. `audit` recomputes 3 to 6 cps and exits 1, on 3 of 3 clusters.
- **Cause:** The departed source is in the `LEAD_S` from which the audit learns its backgrounds.
- **Fix:** None was tried. The logged stays could be left out of those seconds.
- **Test:** `test_a_departed_source_is_not_in_the_backgrounds` in `tests/desk/test_audit_sources.py`, an expected failure.
