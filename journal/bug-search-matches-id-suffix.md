# A search for an id matched longer ids

- **Found by:** an independent check of the clients, as a suspicion. Shown through HTTP.
- **Symptom:** `q=0-10` also returned `0-10.1000`.
- **Cause:** The pattern of an id lacked its suffix.
- **Fix:** It has it.
- **Cost:** None.
- **Regression, found by a check of the fix:** Matches did not overlap, so `q=123-4567` missed `555-123-4567`. The word itself is now searched,
  without a digit or suffix beside it: `test_a_search_finds_each_part_of_a_hyphenated_number`.
- **Test:** `tests/desk/test_operations.py`, `test_a_search_tells_an_id_from_those_with_a_suffix`.
