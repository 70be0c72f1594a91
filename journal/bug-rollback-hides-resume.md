# A rollback hides a resume (open)

**Found by** seed 6378 of the simulation, once a faster catch-up had changed its timing.

**How it shows.** Nodes B and C are resumed and commit in a term above 2^24. Before any desk or detector hears of that term, C dies and B's disk is rolled back
undetectably. B and A, which has missed the resume, recover through the witnesses and acknowledge readings in a term near 8,192. When C returns, its term is higher and
voids the witnesses, so its log replaces theirs. The readings that were acknowledged meanwhile are lost.

**Cause.** A recovery through the witnesses skips 4,096 terms to pass those that only silent nodes know. That does not pass a resume. The guarantee in
`docs/consensus.md` excepts a rollback with an unreachable replica if an operator has resumed the region, so this needs three faults and an operator. It is as old as the resume.

**The checker** takes the branch with the highest term for the log, so it fails at the recovered log's first acknowledgement or decision. I first took that for its own error, and had it follow the recovered log.
An independent reader found that it then booked the later loss as accepted, in every campaign: seed 6378 loses the acknowledged entries 233 to 265 of term 8,196. That change is reverted.

**Not built.** A desk could store that it has requested a resume, and report that as a witness. But a request that no replica has accepted must not void the other witnesses,
so the desk would first need the replica's tagged answer, and the replica would have to wait for its storage.

**Tests.** `tests/known_issues/test_open_hidden_resume.py` has the seed and a scripted case. Both are expected to fail.
