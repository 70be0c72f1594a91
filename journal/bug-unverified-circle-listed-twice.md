# One unverified circle was listed twice

- **Found by:** an independent check, as a suspicion. Shown in the engine's replay of a source that grows over hours, not on a cluster.
- **Symptom:** A region had two items of 58.5 m with one cause, whose centers were 1.4 m apart.
- **Cause:** Several of the engine's tests keep their own items, and a decision lists them all.
- **Fix:** The desk lists only the earliest of the items with one cause whose centers and radii differ by under 15 m in all. Its acceptance waives the others too.
- **Not changed:** The decision has each item. A much smaller circle within another stays listed, since it says where to survey first.
- **Test:** `test_a_circle_that_a_decision_lists_twice_is_one_unverified_item` in `tests/desk/test_acceptances.py`.
