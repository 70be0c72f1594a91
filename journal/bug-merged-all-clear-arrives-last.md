# A merged id's all-clear was the last notice about a live threat

**Found by** an independent check of a record of requests against the promises.

**How it showed.** While the receiver answered 503, a duplicate was recorded as false and merged into a threat. The
merge was delivered first, and the AllClear 27 s later.

**Cause.** Each id had its own retries, and a survivor did not wait for a merged id
that had failed or was held.

**Fix.** A notice waits for every earlier one of its merged ids. An all-clear is not held once its withdrawal is queued,
under any id, so it cannot block that.

**Cost.** A survivor's alarm can wait [2 s](webhook-delivery.md).

**Tests.** `tests/desk/test_held_notifications.py`: `test_a_merged_ids_all_clear_precedes_its_withdrawal`.
