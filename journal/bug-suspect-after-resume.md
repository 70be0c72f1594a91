# A region stays `suspect` after `resume`

**Found by** a check, as a suspicion. The work on the region package reproduced it on the virtual clock.

**How it showed.** A source of 5 to 40 cps visits a region of 16 detectors around a loss of disks, and the operator resumes it. Of 44 seeds, 39 were
`clear` within 300 s of the command, 3 after 745 to 980 s, and 2 not within 20 minutes.

**Cause.** The visit's late readings leave a suspicion at its position, and the counts that have to exclude a source there include the visit. That
is the second cause in [bug-suspicion-outlasts-departed-source.md](bug-suspicion-outlasts-departed-source.md), whose attempted fix gave a false
`clear`. It needs no `resume`: with a plain outage in its place, 1 of those 5 seeds was still `suspect` for 970 s.

**Test.** `test_a_source_that_left_before_a_resume_leaves_no_suspicion` in `tests/region/test_departed_source.py` is expected to fail.

**Fix.** A suspicion whose evidence has lapsed ends if a standing source arrived near it within its onset ([the scene](scene-fit.md)). The test now passes.
