# After a split, an incident in the transferred part was shown at the wrong place

- **Found by:** an independent tester of the operator's tools.
- **Symptom:** `Berth 2, 16 m W of detector d2-2` became `Berth 4, 85 m W of detector d4-2`. The coordinates stayed right.
- **Cause:** The search covers the slots of the incident's region, and ranked all retired ones last.
- **Fix:** A retired slot keeps its rank if another region has its detector at the same position.
- **Test:** `tests/desk/test_place_after_split.py`.
