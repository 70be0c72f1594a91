# Fusion node positions, trees and backup links

[central-nodes.md](central-nodes.md) has the present default for nodes and heads. What follows describes `spread_nodes`.

## Problem

Links need keys, so the planner fixes them, and a detector can re-route only over those. Too few
strand survivors; too many lengthen the search for a live parent and enlarge every plan.

## Design

- Nodes stand at the k-medoids of the region, under a distance that counts detours around water.
- Each takes 8 detectors by greedy facility location. The others attach level by level to the relay
  with the fewest children. On `grid` that is the least possible depth (24 at one hop, 76 at two),
  with at most 4 children a relay against a mean of 3.2.
- The tree is regrown without each node in turn, and those edges rank next. So a node's failure never
  disconnects anything that range allows, and the first backup tried leads to another node.
- Backups follow: 3 relays of lower depth, and the nearest neighbours up to 8 links.

## Backup links

Trials in which any survivor is cut off after 30% of a region fails, scattered or as one disc. The
bound has a link between every two detectors in range. 1,000 trials a cell, 10,000 detectors.

| Backups added | Mean links | Disc, grid | Disc, harbor |
|---|---|---|---|
| Nearest neighbours only | 9.4 | 43 | 62 |
| Nearest in each of 6 directions (a Yao graph) | 9.6 | 36 | 42 |
| Farthest in each of 6 directions | 11.0 | 23 | 35 |
| Farthest in each of 12 directions, at the region's edge only | 10.4 | 16 | 36 |
| **Farthest first up to 16, where fewer than 20 are in range** | 10.1 | 21 | 38 |
| The same where fewer than 40 are in range, up to 12 | 13.2 | 22 | 33 |
| Bound | | 16 | 31 |

Scattered failures cut off a survivor in 0 to 5 of these trials under every option. With no backups
at all (3.3 links) they do in 98%, and a disc in 78% (`python -m experiments.planner_options`).

I expected directional diversity to matter most. Length does: a disc cuts off the corner behind it,
and only a link of nearly full range crosses it. The chosen rule needs no angles and is within 5 to 7
trials of the bound. What remains needs links into neighbouring regions, which would make one
region's relays carry another's readings and acknowledgements.

## Time

Planning 200,000 detectors is pure Python over 2 million link ends, with no single hot spot:
topologies take about a third, tiling a fifth, keys and process plans a sixth. `gammamesh plan` plans the
topologies of large sites in a process pool: 16.5 and 19.5 s against 21.5 to 24.8 s, on a busy
machine. Pausing the garbage collector removed a visible part of the profile, but its gain by itself
was lost in that machine's noise.
