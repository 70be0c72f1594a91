# Changing a plan without losing history

## Problem

Logs, archives and learned backgrounds name detectors by slot within a region. Planning again from
scratch moves every border, so one added detector would invalidate all stored data and every key.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Borders | Fixed, except by a [split](growth.md) | Rebalancing: it needs a hand-over of history between regions |
| A moved detector | Retires its slot and appends one under the same id | Editing its position: old alarms would fail their audit, and the old background would be wrong |
| Links | Keep all that survive, and add only the missing | Planning the region again: deterministic, but greedy choices cascade, so many field devices would need a new file |
| Keys | BLAKE2b of a master secret, both addresses and their replacement counts | A stored table of random keys: a million entries at 200,000 detectors, and a merge at each revision |

Since every file derives from the master, a revision writes the master first and then compares each
process's bytes with its file. That one mechanism lists what to restart, completes an interrupted
run, and restores a lost file. The cost is that the master exposes every key, so it never leaves
the planning machine.

A first draft stamped the revision number into every replica's plan, so any change restarted all 600
nodes. It is now the last revision that changed that region. The `[desk]` table is omitted from
other roles' plans for the same reason, and because a webhook URL may hold a credential.

`tests/planning/test_live_revision.py` takes real processes through a rolling revision and a node
replacement with an empty disk, and reads the earlier counts back.

## Adding a detector without restarting others

Keeping every surviving link was not enough. A new detector has 8 or more links, each a key and a
route in a neighbour's plan, so one addition restarted 14 processes. Each restart is a visit to a
pole, and loses that relay's unacknowledged readings.

| Option | Outcome |
|---|---|
| Link it to fusion nodes only | All 8 detector links of each node are in use, and most positions are out of their range. |
| Reload plans on a signal | No restart, but the files must still reach the same poles. |
| Spare addresses with keys in every plan | A fixed number, and the spare's UDP endpoint is unknown when the plan is made. |
| A region-wide key | One stolen detector could act under any address. |
| **A join key per relay** | The link key is a PRF of the relay's join key and the new address. The new detector holds only its link keys. |

The link is one-sided in the plans: the added detector may use the relay, and not the reverse.
That has three consequences.

- The search for single points of failure assumed an undirected graph (articulation points). It now
  computes dominators, which is also shorter.
- A detector that is added to give an earlier one a second route does not do so until `--relink`.
- A derived key cannot be withdrawn by omission. The master remembers each joined pair, and a
  relay's plan lists the retired and replaced ones. Forgetting a pair once it is relinked would be
  wrong: retiring the detector later would revive its derived key.

Learning the added detector's endpoint only from authentic frames does not work. A relay that
restarts has no session, cannot authenticate the detector's frames, and must send it HELLO. So any
frame sets the endpoint while the peer is silent, and only an authentic one while it is heard.

A test showed that a detector added at the edge got a single relay: its neighbours were all at the
limit of 16 links. Lifting the limit for every detector's first three links gave one detector 78
links in a site of coincident positions. A last pass now allows 19.

## Left open

Replacing a node changes the keys at both ends of its links, and a peer reads keys only at start. So
the first peer restart leaves the region without a majority for a few seconds. Loading keys on a
signal would close that gap.
