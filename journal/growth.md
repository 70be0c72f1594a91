# Districts, splits and export

## Problem

A revision refused a region above 300 detectors, and gave detectors outside every rectangle to the
nearest region, whose `clear` did not speak for them. So a pilot could become a city only as a new
deployment, without its history.

## Districts

The usual city surrounds its pilot, so the new area is not a rectangle. Its bounding box is cut
along the edges of existing rectangles, each cut freeing the most detectors, and each free part is
tiled as in a first plan. The box first extends to every rectangle in radio range. Otherwise jitter
would leave strips of a few metres that no region speaks for. With 800 detectors around a pilot of
100, every region has 80 to 120 detectors and the rectangles fill the box.

A district divides the false-alarm budget equally again, which changes every node's plan. A split
divides only its parent's share. That costs the two halves ln 2 = 0.7 nats of threshold, and saves
restarting all 600 nodes of a city.

## Splits

| Question | Chosen | Rejected |
|---|---|---|
| The old region | Shrinks, and keeps its number, nodes and archive | Ending it for two new ones: no rectangle would change, but readers would see a region that is undecided for ever, and its archive would still need nodes |
| Addresses of transferred detectors | New | Keeping them: a detector with the old plan could then send old slot numbers through one with the new plan, and its counts would be filed under another detector |
| Earlier decisions' `bounds_m` | Each decision carries its leader's split count | A cut-over time in the plan: replicas restart one by one, so no such time exists |
| The new region's first state | The parent's checkpoint, read from a node's disk and stored in the node plans | Calibrating anew takes a source that is present for background. A calibration file can be left uncopied. Fetching it by radio needs the parent to keep a state of the old layout, and a further transfer protocol. |
| An incident that is open at planning | Refuse | Seeding the new log with it: its batches name the parent's slots, so the first alarm could not be audited |

The split count has a second use. A desk with the old plan would show the smaller region's `clear`
over the whole old rectangle. The first leader with the new plan therefore logs a decision at once,
and that desk refuses it and shows `undecided`.

An incident can still open between planning and the restarts. The inherited state is older than that
source, so the new region sees a step. In the live test of this case the parent kept its alarm until
the new region had published the same incident id, through the usual exchange between neighbours.

Left open: a parent keeps halo slots of neighbours that it no longer touches.

## Distant fusion nodes

The largest distance between a region's nodes is 275 m on the grid, and 480 m among the 200 regions
of the harbor. On quays and fences it is 600 to 2,350 m, and 1,014 m across a U-shaped basin. Two
islands alone did not reproduce it, since they get separate regions. Placing the nodes closer
lengthens the relay chains, and smaller regions would renumber existing sites, while the true range
of a node's radio is unknown to the planner. So `plan` reports spans above 500 m.

## Export

Readings stay arrays from the log's decoder to the file, and one copy of a region is decoded unless
it has a gap. The columns are known only after the last block, because detectors that were added
later must be left out, so blocks wait in a temporary file.

The first replay of a week at Unix times took over 5 minutes on a loaded machine. In a profile of
one day, 30 of 58 s were in NumPy's `take(mode="wrap")`, which subtracts the length until the index
fits. Every earlier benchmark had started at time 0.

## A finished run

Restarting the cluster to look at it would append an outage to every log. A copy of the directory
would lose the operator's records. So `console` runs the desk alone and reads counts from the nodes'
files. Opening a database read-only touches its `-shm` file, and `up` derives its resume time from
modification times, so it now ignores those files and the desks'.
