# An election deadlock with every node up

**Found by** the simulation (seed 2006859), and shown on real processes by the independent check of the client record.

**Symptom.** All three nodes run, one holds every committed entry, and the region stays at `log_gap` with no awaited node.

**Cause.** After an undetected rollback, node A is elected without a commit that no reachable witness knows, and appends
entries of a later term, but commits none. Then a witness reports that commit. A lacks it and may not lead. The node
that has it is behind A's entries, which are both the others' `floor` and a reason to refuse the vote.

**Fix.** `Recovery.find_valid_end`: a replica that has polled the witnesses, lacks the witnessed commit and knows no later
commit reports its log without the later entries. It votes accordingly only after a poll that every peer answered. Any
replica that told a desk of a later commit either remembers that commit, and so reports its whole log, or has restarted
and polled the desks since. So no published decision is dropped.

**Not used.** A trial patch kept a recovering node from reporting its applied position, so that no desk became the witness. It
passes the seed by losing the commit, and not the real case, in which detectors are the witnesses.

**Cost.** None in messages. With a desk or a node down, the region still waits.

**Tests.** `tests/consensus/test_node.py`: `test_uncommitted_entries_of_a_later_term_*` and `test_entries_of_a_later_term_stand_*`;
the seed, in `tests/evaluation/simulation/test_campaign.py`.
