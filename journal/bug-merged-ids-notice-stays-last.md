# A merged id's Threat stayed the receiver's last notice

- **Found by:** an independent check of the clients.
- **Symptom:** While a desk was down, a threat merged into a later id, which was resolved. On its return the desk sent Threat for the old id.
  Its all-clear for the survivor had the peer's key, so the receiver dropped it.
- **Cause:** A [key](notice-keys.md) was chained only to late notices of its own id. After 5 minutes the survivor also passed for unannounced history.
- **Fix:** Both take the notices of merged ids into account.
- **Cost:** Desks that announced an absorbed id differently can announce the survivor's state twice.
- **Test:** `test_a_lagging_desks_notification_of_a_merged_id_is_not_the_last_one` in `tests/desk/test_merged_ids.py`.
