# `coverage` left out declared land beyond the regions

**Found by** an independent test of the files and commands. Outlines declared 0.64 km² of land, and detectors stood on 0.08. `coverage` reported 3% blind, where 88% was.

**Cause.** The survey looked only at the cells of the regions' rectangles.

**Fix.** The outlines' land, less later water and all rectangles, is measured as polygons and added to the blind area. The report also states it by itself, as `unwatched_m2`.
A polygon without a kind still counts only near detectors, because it may hold water.

**Test.** `test_declared_land_outside_every_region_is_blind` in `tests/planning/test_coverage_command.py`.
