# Two leaders during a node replacement

**Found by** the independent check of the operator's tools.

**Symptom.** A hung node is replaced and recovers before the last peer has the new plan. A partition then lets both sides
commit: a published alarm left the log, and up to 800 of 4,900 acknowledged readings were missing.

**Cause.** A replacement changed only link keys. The old and the new node voted as one rank, so {revised peer, new node} and
{unrevised peer, old node} were disjoint majorities. The new node became a voter by recovery rule 2, through a commit
of the unrevised peer, which knew nothing of it.

| Option | Verdict |
|---|---|
| The new node waits until every peer has answered it | Unsafe if a peer returns to its old plan, and with 5 replicas one dead node blocks the replacement. |
| Give every link of the region a new key | The same hole, and revised and unrevised peers form no majority. |
| A membership entry in the log | Safe, but needs an entry type, a place in snapshots, and a second path for rules 1 and 3, which commit nothing. |
| Every message carries the highest known generations, which are stored with the log | Chosen (`consensus/membership.py`). |

**Why it holds.** Every recovery rule of an incomplete log needs a majority without the new node, either as answers over the
new keys or as acknowledgements of a revised leader's entries. Both leave only after the generation is durable. My first draft
put the generations only in appends. With 5 replicas and two replacements, an old leader could then count the other old node;
because answers carry them too, it learns of that replacement from any honest member of its quorum.

A disk whose stored generation is below the plan's is marked incomplete, since a file copy would pass rule 3 beside its original.

**Keeping the majority.** A region of 3 lacked one while a peer restarted for the new keys, because the new node counts only after both peers know of it.
SIGHUP now gives a running node the keys, generations and routes of its plan file. It keeps its vote, and its answers wait until the new generation is durable, as
after a start. Any other change is refused, since it would need a new engine. `resume` overrides the fence, as it does for any lost disk.

**Tried.** In a prototype, each peer held the successor's link key in advance, and changed to it at the first handshake. The region then kept its
majority. But it failed `test_a_successor_with_a_copy_of_the_old_disk_*`: the successor became a voter through an unrevised peer. Such a peer's answer
does not wait until the new generation is durable, which the argument above needs. No fork was seen, but the gain is only availability, so it was not adopted.

**Cost.** 2 B a consensus message (1% of a link), only in regions that have had a replacement. A peer's restart beside an old
node that still runs now waits for the new node or for the witnesses.

**Tests.** `tests/region/test_node_replacement.py`, and replacements in 15% of the simulation's seeds. Without the fence,
4 of 49 such seeds commit twice; `test_a_node_replacement_never_forks_the_log` runs them.

**A regression of this fix.** The independent check of the log's fixes replaced a node with 2287582, upgraded, and replaced a second one.
The region stayed at `log_gap`: the plan counted the first replacement, which no disk had stored, so that node's intact disk passed for a
copy. The master file now counts fenced replacements apart from key changes. Test: `test_a_replacement_by_an_earlier_release_is_no_generation`.
