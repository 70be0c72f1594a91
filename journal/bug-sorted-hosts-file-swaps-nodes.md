# A sorted hosts file gave nodes each other's positions

Found by an independent check of the operator's tools.

## How it showed

Sorted by name, three nodes were planned over 200 m from their rows' `x_m,y_m`, from where 14 of their 24 links were out of range.
After a replacement's row was appended, `--revise --template` printed wrong positions.

## Cause

Ranks, and the template's positions, followed the row order. `x_m,y_m` were not read.

## Fix

`sort_pinned_nodes` gives a new region's nodes the ranks nearest to their stated positions, and the template uses the planned
ranks. Existing regions keep their ranks; `plan` lists every node whose row states another position.

## Test

`tests/planning/test_operator_files.py`: `test_nodes_keep_their_positions_in_a_sorted_hosts_file`,
`test_a_revisions_template_has_the_planned_node_positions`, `test_a_node_that_states_an_unplanned_position_is_reported`.
