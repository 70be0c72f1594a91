# The all-clear of a merged id was never withdrawn

**Found by** the independent check of resume and clocks.

**How it showed.** With `webhook_events = ["disposition"]`, an `innocent` incident grew tenfold under a new id.
The desk sounded, and AllClear stayed the receiver's only notice.

**Cause.** The test for a withdrawal read only the survivor's notices.

**Fix.** It reads those of every merged id. An all-clear stands until a sent notice names its id.

**Cost.** None measured.

**Test.** `test_the_all_clear_of_a_merged_id_is_withdrawn_once`.
