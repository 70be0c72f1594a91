# After a resume, the acceptance that was sent again ended a later source's alarm

**Found by** the independent check of resume and clocks.

**How it showed.** Nodes were restored from a backup in which an 8 cps source was in alarm. Since then it
had been accepted and had left, and a 9 cps source had alarmed there. The region took the second for
the first, accepted it, and reported `clear`.

**Cause.** The restored engine has no readings of the interval, so it cannot tell the two apart. Only the
desk knows of the later incident, and it sent the acceptance again regardless.

**Fix.** The later incident joins the restored one, which makes it a return that the acceptance's revision
does not cover. The desk then revokes the acceptance. Without such an incident, the restored one is the
same presence, and the acceptance holds.

**What failed.** The first version always undid the lost ending. The restored presence then overlapped
the later incident, which passed for a handover.

**Cost.** None measured.

**Test.** `test_it_holds_after_a_resume_unless_the_lost_log_had_a_later_incident_there`.
