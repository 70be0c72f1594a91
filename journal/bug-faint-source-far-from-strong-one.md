# A faint source that arrives 215 m from a very strong one is not listed (open)

- **Found by:** an independent tester of the engine's fixes.
- **Symptom:** 5 cps arrives in the same second as 5,000 cps. `replay` does not list it in 1,000 s, on 2 of 3 seeds. Alone it alarms in 21 s.
- **Cause:** Not traced. It may be attributed to the strong source's fringe.
- **Fix:** None was tried.
- **Test:** `tests/known_issues/test_faint_beside_strong.py`, an expected failure.
