# Changing a plan without losing history

## Problem

Logs, archives and learned backgrounds name detectors by slot within a region. Planning again from
scratch moves every border, so one added detector would invalidate all stored data and every key.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Borders | Fixed for good | Rebalancing: it needs a hand-over of history between regions |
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

`tests/site/test_live_revision.py` takes real processes through a rolling revision and a node
replacement with an empty disk, and reads the earlier counts back.

## Left open

Replacing a node changes the keys at both ends of its links, and a peer reads keys only at start. So
the first peer restart leaves the region without a majority for a few seconds. Loading keys on a
signal would close that gap.
