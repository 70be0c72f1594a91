# Two desks kept different copies of one automatic revocation

- **Found by:** an independent check of the clients.
- **Symptom:** Cut-off desks each recorded a threat, and revoked one registration. Afterwards a visit sounded on one and was closed on the other.
- **Cause:** Both wrote the same id with another `overruled_by`, so neither record counted as a copy of the other.
- **Fix:** Of two records with one id that desks wrote themselves, both keep the earlier.
- **Cost:** The later revocation's text is dropped. The threat that it named is kept.
- **Test:** `tests/desk/test_late_conflicts.py`, `test_desks_that_each_revoked_a_registration_keep_the_earlier_record`.
