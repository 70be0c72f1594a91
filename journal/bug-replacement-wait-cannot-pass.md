# The documented node replacement could not be completed

Found by an independent check of the operator's tools.

## How it showed

The deployment page required `status --wait-s` after each node's restart. After a replacement or a new address, it failed until
the last peer had restarted.

## Cause

Peers with the old plan cannot reach that node, so their leader reports it as down. The procedure was wrong; `status` was right.

## Fix

`plan` lists such regions, and the page says to wait only after their last node. `status` is unchanged, because it guards the next
replacement. The rerun of an interrupted `plan` may omit that line.

Passing once the new node answers the desk was considered and rejected. That node has no archive until a peer has the new keys, and
a desk cannot tell it from one that a partition has cut off from its leader.

## Test

`tests/planning/test_operator_files.py`: `test_a_revision_defers_the_wait_while_peers_cannot_reach_a_node`.
