# An archive gap that does not exist

**Found by** the simulation (seed 2006390), and shown on real processes by the independent check of the client record.

**Symptom.** A node lists decisions 6 to 55 as missing for good, although the log has only 5. Nothing is lost.

**Cause.** One damaged byte changed the key of a `decisions` row to 56, and the highest key was taken for the log's end
without its checksum.

**Fix.** The highest key must follow another or pass its checksum. While a damaged row is known, each new decision
recomputes the gaps, because the row's true sequence is missing once a later one is stored.

**Cost.** One row read for each gap computation whose highest key is isolated.

**Tests.** `test_a_damaged_key_is_not_taken_for_the_last_decision` in `tests/storage/test_database.py`; the seed, in
`tests/evaluation/simulation/test_campaign.py`.
