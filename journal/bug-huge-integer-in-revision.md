# A huge integer in a revision gave HTTP 500

**Found by** the independent check of the clients.

**How it showed.** An action with a hand-made `revision` got a plain-text 500. Nothing was stored.

**Cause.** JSON has integers over 2^64, and the stored form of a record has none.

**Fix.** `decode_revision` refuses what cannot be stored, so the answer is 422. It costs one encoding.

**Tests.** `tests/desk/test_current_values.py`: `test_revision_with_a_huge_integer_is_refused`.
