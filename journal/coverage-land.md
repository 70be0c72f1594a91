# Which area coverage counts

Regions are rectangles, so a port of two islands read 84% blind: its sea was counted, even with
outlines. Most sites have no outlines, so land must also be inferred.

| Rule | Result |
|---|---|
| Only outlined water is excluded | Wrong without outlines |
| Land is within a distance of a detector | Hides every large blind spot, the thing that the command is for |
| Land is near a detector, or enclosed by a ring of detectors with no gap over the radio range | Chosen |

The rings come from a Delaunay triangulation: water enters from outside the hull across sides longer
than the range. An enclosed basin counts as blind until it is outlined, which errs on the safe side.
Open land without detectors is not counted, so the excluded area is printed and left white.

On two islands of 49 detectors, under 1% is blind. On a generated harbour of 1,500, 0.27 km2 is
excluded, mostly the five docks, and the gaps among its downtown detectors stay counted.
