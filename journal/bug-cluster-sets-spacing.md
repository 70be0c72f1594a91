# A cluster of detectors set a region's spacing

**Symptom.** With 80 detectors within 1 m and 20 spread over 400 m, `plan --counts` and `replay` ended in a `MemoryError`.

**Cause.** The spacing was the median distance to the 4 nearest positions, here about 0.1 m. The search for pulses laid a grid of half
a spacing over the region: tens of millions of points. Every other length in the engine is in spacings too, so more memory would
only have given wrong answers. Five or more detectors on each mast had the same effect.

**Options.** A floor from the region's area would also change regions that hold two distant piers. Joining all detectors that a chain
of short steps connects would make a dense fence one point. So the spacing now skips the neighbors within 3 m, or within 1% of the
site's extent, which keeps test fields of a few metres as they were. Doing that for every detector moved the spacing, and so the bounds, of every
campaign site, since those have a few masts with two or three detectors. That would have ended their comparison with earlier commits. So
it applies only where most of a detector's 4 nearest positions share its mounting. A site with three on every mast still has half its spacing.

A stored plan keeps its spacing, so the grid for pulses is also no finer than the region's cells, of which there are at most 6,400.

**Tests.** `tests/planning/test_dense_clusters.py`.
