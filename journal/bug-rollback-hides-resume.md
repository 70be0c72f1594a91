# A rollback hides a resume (open)

**Found by** seed 6378 of the simulation, once a faster catch-up had changed its timing.

**How it shows.** Nodes B and C are resumed and commit in a term above 2^24. Before any desk or detector hears of that term, C dies and B's disk is rolled back
undetectably. B and A, which has missed the resume, recover through the witnesses and acknowledge readings in a term near 8,192. When C returns, its term is higher and
voids the witnesses, so its log replaces theirs. The readings that were acknowledged meanwhile are lost.

**Cause.** A recovery through the witnesses skips 4,096 terms to pass those that only silent nodes know. That does not pass a resume. The guarantee in
`docs/consensus.md` excepts a rollback with an unreachable replica if an operator has resumed the region, so this needs three faults and an operator. It is as old as the resume.

**The checker** took the branch with the highest term for the log, and so reported the desk's first decision of the recovered log as out of order. It now follows the recovered
log if a rollback was hidden, the lost branch is past a resume, and nobody has seen it. It follows the resumed log again once a node has returned with it and is elected. Every other case is checked as before.

**Not built.** A desk could store that it has requested a resume, and report that as a witness. But a request that no replica has accepted must not void the other witnesses,
so the desk would first need the replica's tagged answer, and the replica would have to wait for its storage.

**Test.** `tests/known_issues/test_open_hidden_resume.py` is expected to fail.
