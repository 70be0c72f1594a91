# Dividing a site into regions

## Problem

Regions must be rectangles of about 100 detectors. Their perimeter sets the halo, which every
replica receives and scores. Links stay inside a region, so each region's detectors must also be
connected by radio, and a rectangle over water may hold two piers that are not.

## Options

`python -m experiments.planner_options`: 20,000 detectors, 2 seeds, 400 regions per row. Each row
switches off one thing.

| | Worst aspect ratio, grid / harbor | Mean halo, grid / harbor | Harbor: worst depth | Harbor: detectors with one route |
|---|---|---|---|---|
| Chosen | 1.24 / 1.51 | 71.2 / 76.6 | 4 | 1 |
| k-d tree (halve the longer side) | 3.11 / 5.08 | 74.0 / 78.2 | 2 | 0 |
| No penalty for stranding | 1.24 / 1.55 | 71.2 / 76.8 | 6 | 2 |
| No transfer of weak detectors | 1.24 / 1.51 | 71.2 / 76.6 | 3 | 7 |

1. The first version cut between the columns of the square grid that would fit. It was good at the
   top levels and poor at the last, with ratios to 3.5 on `harbor`.
2. Choosing each cut by the estimated perimeter of the *final* tiles gave ratios below 1.6. The halo
   gain is smaller than I expected, 2 to 4%: perimeter is flat near a square.
3. Squarer tiles made connectivity worse. They held two piers without the quay that joins them, so a
   neighbour adopted a whole pier: 57 to 135 detectors a region, and depth 6. The k-d tree avoids
   that by luck, since its tall tiles run along these piers. A penalty on the detectors that a cut
   disconnects in the 8-nearest-neighbour graph brought sizes to 92 to 115.
4. A border that shaves a pier leaves detectors with one or two peers in their own region and 17 in
   the next. They now move there. Two passes over the initially weak detectors left the 1 case in the
   table, because each move weakens another. Repeating until nothing moves left none in 10 harbors.

## Islands

A group that no region reaches gets a region of its own, by cutting its tile at the gap. This adds
to the nominal region count. Groups of one or two are reported instead, before tiling, so that a
mistyped coordinate does not stretch the rectangles. The first version planned a site with 200 m
spacing as 19,600 one-detector regions in 19 s; such a site is now refused.

Connectivity from all pairs in range is quadratic in a dense yard (2 x 10^8 pairs for 20,000
detectors in one hectare). The 8 nearest neighbours, followed by an exact join of the few remaining
components, give the same components; that site is planned in 3 s.
