# A Rad Pro's late reply was taken for the next poll's

**Found by** an independent test of the clients (CL8), and a public report (PR5).

**How it showed.** A reply that was 1.2 s late gave 60 counts for a true 30. After a cable was out for 10 s, one second had 371.

**Cause.** A reply does not name its request. Discarding the pending input before a poll does not remove a reply that is still on its way.

**Fix.** A total counts only if the previous poll was answered, and no further bytes followed that answer.

**Cost.** One or two more seconds without a reading after each late reply.

**Test.** `test_a_late_rad_pro_reply_is_not_taken_for_a_later_polls`.
