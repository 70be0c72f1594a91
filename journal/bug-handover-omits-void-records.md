# The handover omitted records that no longer stand

**Found by** a review, as a suspicion; shown in Chromium.

**How it showed.** A Threat with the text "Police have closed gate 3" was replaced by Innocent, and the source then stepped up.
The handover showed a sounding alarm with no record at all. `GET /api/handover` had both.

**Cause.** The page shared History's filter, which drops void records. The console has one text field for notes and
dispositions, so much of what an operator writes is a disposition's text.

**Fix.** The handover lists them with their cause, struck through. One that "Overruled records" shows is not repeated.

**Test.** `test_the_handover_keeps_and_marks_dispositions_that_do_not_stand` in `tests/desk/console/test_records.py`.
