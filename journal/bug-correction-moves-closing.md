# A correction moved the closing time, and blanked the finding

**Found by** independent tests of the console (UI19, UI26) and of the clients (CL7).

**How it showed.** Correcting a closed incident's cause moved its closing from 270 s to 871 s, and removed its nuclide, dose rate and container. The printed closing time differed from the CSV's.
An alarm that was answered after 41 s by an edit of a known source had a first response of 0 s.

**Cause.** The closing was the newest disposition's time, and the console computed it a second time in another way. The form started empty, and a disposition replaced the whole finding.
Every version of a related known source counted as a response, even one for an earlier incident. One that named the incident only in `covers`, as the console's edit does, did not count.

**Fix.** `find_closing` removes the outcomes from the newest on, until the state machine no longer gives `closed`. That record closed the incident, and all reports use it.
The form shows the recorded finding, and a repeated disposition keeps what it omits. A version of a known source is a response only to the incidents that it names.

**Rejected.** The first disposition's time is wrong for an incident that reopened, or that became a threat. Inheriting fields when records are read would leave no way to remove one.

**Tests.** `test_a_correction_keeps_the_closing_and_the_fields_that_it_omits`, `test_an_earlier_incidents_registration_is_no_first_response`, `test_a_corrected_finding_changes_only_the_edited_fields`.
