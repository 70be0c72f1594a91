# A search matched hidden ids, and a refused one left the old rows

**Found by** an independent check of the console, in Chromium.

**How it showed.** `0-8` found other incidents. A query of 201 characters showed the rows of the previous one.

**Cause.** Every string of an item was searched for substrings. The console kept a list until another had loaded.

**Fix.** Ids, and words in the form of an incident's id, match only as a whole; references to other items are not
searched. A failed request drops the value of any other path.

**Tests.** `tests/desk/test_operations.py`: `test_a_search_for_an_incidents_id_finds_only_that_incident`;
`tests/desk/console/test_records.py`.
