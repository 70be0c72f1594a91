# No desk sent an all-clear while a neighboring region had an unrelated incident

- **Found by:** an independent check of [an earlier fix](bug-all-clear-ignores-unheard-region.md), which had caused it.
- **Symptom:** The operator's desk was cut from a neighboring region, and its peer from the incident's region. The neighbor opened an incident 285 m away.
  The all-clear of the ended incident left only when the cut ended.
- **Cause:** It waited for any newer decision that the peer had of any neighbor.
- **Fix:** The desk also gets the incident from the peer, and waits only for the neighbors among its `regions`. If that request fails, also with 404, it waits for all.
- **Rejected:** Choosing the neighbors by the last position, which can lag a moving source.
- **Cost:** One more request to each peer for each attempt, within the same 2 s. A takeover that reaches the peer after its answer does not hold that attempt.
- **Test:** `test_an_all_clear_waits_for_a_neighbors_other_incident_only_if_the_peer_cannot_tell` in `tests/desk/test_held_notifications.py`.
