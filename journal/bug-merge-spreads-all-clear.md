# The all-clear of a moving source spread to the alarm that it joined

**Found by** the independent check of the clients.

**How it showed.** A source that was recorded as innocent parked beside an escalated one. At the merge, AllClear was sent for both.

**Cause.** The unseen id passed for a handover of the moving source, because it was within its reach.

**Fix.** A response never covers an id that one region had listed beside the seen one, at a displaced position.

**Test.** `test_the_all_clear_of_a_moving_source_does_not_cover_the_one_that_it_joins`.
