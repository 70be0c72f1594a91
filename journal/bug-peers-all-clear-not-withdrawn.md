# An all-clear that only the other desk had sent was never withdrawn

**Found by** the independent check of the clients.

**How it showed.** With `webhook_events = ["disposition"]`, one desk sent AllClear and died. The source tripled, and the other desk sent nothing.

**Cause.** That desk had delayed its own copy of the all-clear, and looked for a standing one only among its own notices.

**Fix.** An all-clear record that no sent notice of this desk follows counts as standing.

**Cost.** The receiver may get the withdrawal of an all-clear that no desk sent.

**Test.** `test_an_all_clear_that_only_the_peer_sent_is_withdrawn_once`.
