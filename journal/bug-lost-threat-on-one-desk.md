# After a resume, a threat was a threat on one desk only

**Found by** the independent check of resume and clocks.

**How it showed.** One desk was down while a source alarmed and was recorded as `threat`. A resume lost those
decisions, and the source got a new id. That desk held the record but listed no disposition, and its notices
followed the other's `threat`. The check also saw the new id open silently under the lost one's all-clear.

**Cause.** Only a desk that had seen the lost decisions knew that both ids were one source. Their presences
touched, which passed for a handover between regions.

**Fix.** A desk stores each ended sighting of a lost log as a `lost_sighting` record, which its peer copies
and indexes. A record of the join alone would not list a lost threat whose source is not found again.
Presences in different epochs of one region are no handover, so the new id sounds.

**Cost.** One record for each lost incident. A desk of the last release copies no records from its peer once
that holds one, until it is upgraded.

**Tests.** `test_a_desk_that_missed_the_lost_decisions_lists_their_threat` and
`test_an_incident_that_a_resume_lost_stays_active_and_joins_its_successor`.
