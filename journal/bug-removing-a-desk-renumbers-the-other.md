# Removing the first desk renumbered the second

**Found by** both independent checks of the operator's tools, as a suspicion from reading the code.

**How it showed.** After a revision without `desk-0`, the remaining desk had a new address and new keys, so it was cut
off until each region's nodes had restarted. Its own unreplicated records then read as another desk's, and so as replicated.

**Cause.** Desk indexes were kept contiguous.

**Fix.** A removed desk leaves its index vacant, and the next new desk takes it. Nothing else was tried.

**Cost.** None. A master with a vacant index cannot be revised by an earlier release.

**Test.** `test_removing_a_desk_leaves_the_other_its_index_and_keys` in `tests/planning/test_revision_command.py`.
