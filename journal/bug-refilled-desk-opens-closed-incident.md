# A refilled desk sent `opened` for a closed incident

- **Found by:** an independent check, as a suspicion. Shown with scripted decisions; the fix was also run on a cluster.
- **Symptom:** A desk lost its database within 5 minutes of an incident's end. The receiver got `opened` and `disposition` again, with new keys.
- **Cause:** Each incident without a stored notice began with `opened`, and only those over 5 minutes old were skipped.
- **Fix:** If it was closed by a record of another desk, or from before this start, only `disposition` is sent. That has the key of the first copy.
- **Rejected:** Sending nothing: the other desk's all-clear may be undelivered, and this desk would have no CAP message for the incident.
- **Not changed:** A recurring visit of the last 5 minutes is repeated, since no record shows that any desk saw it. So is an incident
  whose peer does not answer, since it is open here.
- **Found by a check of the fix:**
  - A receiver of only `opened` got nothing if the closing desk died with its queue. A first notice now counts as `opened`:
    `test_a_receiver_of_opened_gets_the_first_notification_of_a_closed_incident`.
  - Between two pages of a catch-up the incident could sound, and was announced. The first notice of an incident with an all-clear record now waits
    for the catch-up: `test_a_desk_announces_an_answered_incident_only_after_its_catch_up`.
  - One whose record arrived later was still announced. With the peer paused during the refill, the receiver got `opened`, `signal_lost` and
    `disposition`. The first notice of an incident from before the start now waits for the peers' records, if it has ended or its region is catching up.
    That run now gives only `disposition`: `test_a_refilling_desk_does_not_open_an_incident_whose_all_clear_it_has_yet_to_copy`.
- **Cost:** If such an incident has sounded again, this desk's first notice of it waits for the catch-up too. A hung peer delays the first notice of
  an earlier incident until 10 s after the start. An alarm that is known to be present does not wait, and the console sounds at once.
- **Test:** `tests/desk/test_notifications.py`, `test_a_refilled_desk_does_not_open_a_recently_closed_incident`.
