# A merge silenced a second source beside a known one

**Found by** the independent check of the clients.

**How it showed.** Two incidents sounded for "2 sources where ... has 1". The second parked beside the first, their ids merged, and
the survivor was `explained`.

**Cause.** The count was of surviving incidents, so a merge rewrote the history.

**Fix.** Members of a merged incident count separately if one region had listed them at the same time at displaced positions.

**Cost.** A ghost that was listed beside a known source keeps it sounding after their merge, until someone responds.

**Test.** `test_a_merge_does_not_undo_the_count_of_a_known_source`.
