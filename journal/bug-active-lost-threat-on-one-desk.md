# After a resume, a lost threat was on one desk only until its region was clear

- **Found by:** an independent check of the operator's tools.
- **Symptom:** With a known source standing in the region, the desk that had missed the lost decisions never listed the threat.
- **Cause:** A lost sighting was shared only once it had ended, which needs a successor or a `clear`.
- **Fix:** It is also shared while active. The record of its end replaces that copy.
- **What failed:** The infinite `end_s` became `null` in JSON, so the peer could not read the record.
- **Cost:** One more record for each lost incident.
- **What also failed:** Only the desk that saw the incident ended the copy. A check of the clients removed that desk's disk, and the copy
  stayed `active` under `clear`. Each desk now applies the later epochs of its own log to the copy, and shares that end.
  Until then it also tells the region of that source, which the region would otherwise learn as background.
- **A further fault:** Once resolved, the incident stayed `active` and `explained` until the region was clear, since no decision excluded its source.
  A sighting now has `is_lost`, and an all-clear closes an incident that only such sightings keep active. If the region finds the source again, it sounds.
- **Regression, found by a check of that change:** A desk that was catching up applied the lost epoch's own decisions to the copy, and ended it
  with decision 1. The search now skips them: `test_a_peer_that_is_catching_up_ends_no_copy_with_a_decision_before_the_resume`.
- **Test:** `tests/desk/test_lost_decisions.py`, `test_a_peer_lists_a_lost_threat_before_its_region_is_clear` and
  `test_a_peer_ends_its_copy_without_the_desk_that_saw_it`.
