# Recovery from old and empty disks

## Problem

Raft assumes that a disk never forgets. Ours may come back empty or as last week's backup, and the
replica cannot tell. It may then have forgotten a vote, a term that it promised, and entries that it
acknowledged. The model check shows the result for plain Raft in 9 steps: the leader commits with B,
B comes back empty, and B elects C, which lacks the entry.

Two liveness demands pull the other way. A region that loses power has three suspect disks and must
come back by itself. And two intact nodes should resume while the third is dead, although the
restarted one cannot prove that it is intact.

## Options

| Option | Verdict |
|---|---|
| Trust the disk | Loses committed entries (mutant: 1,702 states). |
| Recover only from a quorum of peers that are themselves recovered, as Viewstamped Replication does | Safe, but deadlocks at first boot and after a power loss. |
| Poll `f + 1` peers, adopt their highest term and log position | My first design for five replicas. Unsafe on paper, see below. |
| Poll all peers (rule 1), or follow a leader that commits without this replica (rule 2), or use the witnesses (rule 3) | Chosen. |

Why `f + 1` answers are not enough for five replicas: the leader L holds R's old acknowledgement of
entry e. R comes back empty and polls X, Y and Z, none of which has e yet. Then X receives e, and L
commits it with X and the old R. Now R, Y and Z can elect a leader without e. Polling the owner of
the highest term closes that case, but a candidate that holds R's old vote opens another. Polling
everybody closes both, because each peer forgets the old incarnation's votes and acknowledgements
when it sees the new link session, before it answers. With three replicas the two rules are the same.

## Why the three rules hold

Let at most `f` of `2f + 1` disks be lost (rolled back and not yet caught up).

**Rule 1.** Any quorum that the old incarnation was part of has an intact member, which answers with
at least that term and log position. After the answers no peer counts the old incarnation any more.
If another peer restarts during the poll, the poll starts again; otherwise X could answer, then
receive e from L, and L could be rolled back before it answers too.

The replica does not need to hold those entries before it votes. It votes as if its log ended at the
highest position reported (the *floor*). That matters on these links: a snapshot takes about a
minute, and the leader may die meanwhile. The floor can be an uncommitted entry whose only holder
then dies, so a leaderless replica below its floor polls again.

**Rule 2.** The leader answered, so it has dropped the old acknowledgements, and then committed an
entry that did not exist before. `f + 1` other replicas hold that entry. A candidate that has the
old incarnation's vote lacks it, and so can collect at most `f` votes.

**Rule 3** cannot be made fully safe. Take two runs. In one, A is dead and B is intact. In the other,
A and B committed e while C was cut off, and B was rolled back to before e. B and C hold exactly the
same state in both, so if they resume in the first run they resume in the second. Only an outsider
can tell the runs apart, and only if it has heard of e. But an entry matters to the promises only
once an outsider has heard of it: every acknowledgement and decision carries the commit position.

So the guarantee with one node unreachable and a second restarted is exactly this:

* If the restarted disk is intact, nothing is lost, whatever the witnesses say. Every step is then a
  legal step of plain Raft. The model check confirms it with witnesses that report nothing.
* If it is old or empty, every entry survives whose commit had reached any desk, or any detector that
  is reachable and has not restarted. If no reachable log holds it, the region stays undecided.
* An entry that was only on those two disks and that no such witness heard of is lost. Its readings
  are sent again, unless they were acknowledged to a detector that cannot testify. That is the one
  double fault that loses acknowledged data.
* An unreachable leader that is alive can still commit with the old incarnation's last
  acknowledgement. The witnesses must hear of that before their poll ends, about half a minute
  later. A leader paused for longer at exactly that moment breaks this. Closing the window would
  need desks that promise to refuse old terms, which makes them acceptors.

Rule 3 must also pass terms that only the silent node knows. Without the jump of 4,096 terms, the
search finds this in 21 steps: A wins term 3 with B's vote, B comes back empty, B and C commit in
term 2, and A still leads the higher term without that entry.

## Terms belong to ranks

With a forgotten vote, two leaders could share a term and write different entries with the same
(term, index), which Raft's log matching cannot detect. Giving term `t` to rank `t % n` removes
that, removes split votes, and removes `voted_for` from the disk. It costs nothing on the radio,
since the steady state sends four bits of the term.

## The model check

I chose an explicit-state search of the production `RaftNode` over a Promela model, so that no
translation can differ from the code. Each node is a memoized automaton, and a global state is
three numbers, the delayed messages, the fault budget and the committed log. It took three
reductions to get anywhere in Python (states for three terms and no restart, or for two terms with
one rollback):

| Model | No restart | One rollback |
|---|---|---|
| Every message in flight separately, real pre-votes | 205,723 for only two terms | not finished |
| A request and its answer in one step, with one slot for a delayed message; pre-votes always succeed | 54,453 | not finished |
| The leader may resend from any index, so flow control leaves the state | 5,722 | 122,961 |
| Followers forget their commit index; only the fields of a poll answer that recovery reads | | 46,037 |

Each reduction adds behaviours or merges states that act alike. The price of using the production
code is the bounds: three replicas, one rollback, at most three terms. Five replicas rest on the
argument above and on the randomized tests.

## What the simulation taught

* Catching up by snapshot skips the archive. When all three disks are lost in turn, each after the
  previous replica had caught up but before its archive was repaired, the log's state survives and
  the raw readings do not (4 of the first 600 seeds). Repair starts at once but takes minutes. The
  fault generator now spares the last complete archive, and the docs state that limit.
* The commit index was not stored at first, as in Raft. A restarted replica then did not know that
  the entries in its log were committed, a snapshot replaced them before they were archived, and one
  more lost disk removed the last copy of a reading (1 of 1,200 seeds). Each write now carries the
  commit index, at no extra fsync.
* A replica called itself caught up right after a snapshot, 46 entries behind, because it took the
  snapshot's position for the leader's commit index. Only an append tells it now.

## Log gaps

Rule 3 let a replica with an empty disk elect a log that lacked its acknowledged entries, with no sign of
it. The two runs above are alike only if B is rolled back *undetectably*. An empty or corrupt disk is
evident, and a `VACUUM INTO` copy is too, since it is not in WAL mode.

| Option | Verdict |
|---|---|
| Elect, keep ingesting, and only withhold `clear` | Alarms go on, but the missing node's return can no longer save its entries. |
| Wait at every rule 3 recovery | Also covers hidden rollbacks, but stops a region with two intact disks. |
| Wait only with a log that is known to be incomplete, or behind a witness | Chosen. |

The mark must be durable: an empty replica soon stores a term, and would look intact after one more restart.
A new region is all empty too, so empty replicas wait up to 20 s for the desks, not the 2 s that let a
wiped region start anew while its witnesses were late.

The operator's acceptance has to reach every replica, void the witnesses, survive restarts and make the
next leader log the gap. A jump of 2^24 terms does all four with no new state. 2^16 would be reached by 16
restarts of a waiting replica, at 4,096 terms each. A leader that dies before its first reading entry
leaves the gap logged twice. Sequences that a desk knows and the log has lost are filled with gap decisions;
skipping them would leave any desk that lacks one `catching_up` for good.

With this fault in the random generator, 2 of the first 300 seeds failed: the returning node was overwritten by
a snapshot, but kept lost entries in its archive. The rule 3 loss always had that flaw. The ledger now lists
the last term jumps, so a snapshot tells its receiver where the logs fork.

A later seed showed a second flaw: the returning node acknowledged a reading from the lost log, so its detector
dropped a count that the new log still awaited. A replica now sends no acknowledgement before it has recovered,
nor while it or a detector knows of a term jump that its applied log lacks, and a detector ignores
acknowledgements from an earlier term than its witness. A running node that is cut off
together with detectors cannot know, and what it acknowledges is part of the accepted loss.

## The 29 failing seeds

Of 19,000 simulation seeds, 29 failed. With only the checker corrected 17 passed, and 12 showed faults of the
product. No seed lost or repeated committed data through crashes alone, or through one lost disk alone: each
needed a lost disk and an unreachable replica, and then a `resume`, a hidden rollback or a region's first second.

| Seeds | Cause | Fault of | Fix |
|---|---|---|---|
| 8 apparent crashes; 3716, 4993, 5506, 6378, 11846, 11978, 13419, 19806 | A later `resume` elects the log that an earlier one lost. The checker spliced two branches, and its own ledger raised the exception. | Checker; it hid the next three rows | Commits are a tree. New rules: log matching, one command a gap, archived decisions equal the log. |
| 5958, 3716, 4993 | One command accepted a second gap within 30 s. | Product | The request names the gap's term, and a new link session cancels it. |
| 2769, 9599, 6278 | A relay forwarded a held acknowledgement of the lost log under the new term. | Product | The term fence |
| 14370 | A snapshot cut the archive only at the sender's forks. | Product | Compare the forks of both logs. |
| 8886, 13277, 13471, 15630 | An alarm cites halo readings that the neighbor later lost by `resume`. | Checker | Only those are admitted. |
| 18332 | The documented hidden rollback, with a jump of 4,094 terms where the checker demanded 4,096. | Checker | Compare the numbers of jumps. |
| 19165 | A snapshot passes a damaged node's scoring fault to an intact node. | Checker | Admit damage in the region, and require every engine to be rebuilt in the end. |
| 4658, 6795, 12941 | The earlier of two clocks was taken at a start. | Product | region-time.md |
| 13290 | Partial backfill was accepted as a disturbance, which absorbed the source. | Engine | Late readings withdraw it. |
| 1216, and then 5958 | Detectors were dead around the onset, and a rain edge beat the source. | Engine | Not in this layer |

The term jump already was an epoch, but each consumer had its own test of it, or none. One rule replaced them:
acknowledgements, decisions and archive data are valid only in the term of the sender's applied position.
Applying it everywhere found four more faults: desks and archive repair took lost decisions from a returning
node; a desk that missed the `resume` did not show the next alarm; a `resume` also excused a disk that was lost
after it; and power loss after a single replica's first write left a false gap (seed 203804). A later reading
found a fifth message without the fence, the answer to an acceptance.

The fence needs someone to have heard of the new term. In seed 911098 a relay held an acknowledgement for a
detector that had left it, and passed it on 40 s later, when that detector returned: after the `resume`, and before
the new term had reached the mesh. Held acknowledgements now expire. I first thought of dropping them when their
child expires, but children are expired only while the relay has some, so a time limit is the simpler bound.

Median seconds until commits resume, before / after: leader failure 4.6 / 4.6 (48 trials), second restart
24.1 / 24.6 (16), power loss 5.7 / 4.1 (12).

## First start

Seeds 211056 and 211602 lost a region's first entries without an operator. A and B commit, A dies, B loses its
disk, and C has received nothing yet. B and C then know of no entry, exactly as in a new region with A missing.

| Option | Verdict |
|---|---|
| Weaken the guarantee for a region's first second | No witness had heard of the entries, but the rule would have an exception that nobody can observe. |
| Have `plan` write a marker that the first start consumes | A replaced node is given the same files, so the marker returns with every empty disk. |
| Need every node, or a `resume` | Chosen. It is the log gap rule without its exception. |

It has a reason of its own, because "lost disks" would mislead an installer. The replica reports it without
waiting for the witnesses, since a second desk may not be installed yet either.

## The age of evidence at a paused desk

A report gave the evidence's age, and the desk subtracted it from the time at which it read the report. After
a pause that was up to 15 s late. Subtracting it from the time of the poll never understates, but adds the whole
round trip of about 2 s to every status. So the report also says how long the replica has held the poll, which
leaves the poll's one-way delay as the only error, on the safe side. It costs 2 to 4 B a report.
