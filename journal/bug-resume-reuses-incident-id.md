# A resumed log gave a lost incident's id to another source

**Found by** the independent check of resume and clocks.

**How it showed.** The only desk with the lost decisions was down during the resume. When it returned, a lost
threat jumped to an unrelated source 250 m away, which inherited the disposition.

**Cause.** An id was the region and the sequence, and a resumed log passes only the sequences of the desks that
it can reach.

**Fix.** The id's numeric suffix also holds the epoch, in thousands, so the wire format and the order of ids stay
as they were. The engine takes the epoch from the `log_gap` decision.

**Cost.** Longer ids after a resume, such as `0-12.1000`, and about 2 bytes for each in a decision.

**Test.** `test_a_resumed_log_gives_no_incident_an_id_that_the_lost_log_can_have_used`.
