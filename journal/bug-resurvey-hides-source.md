# A source that arrives or leaves during a resurvey is misjudged

Found by the independent tester of the operator's tools.

## How it showed

After all heights were corrected by 10 cm, a source that arrived as the detectors restarted lay under `clear`. One that
left then stayed in alarm. Separately, an acceptance between `plan --split` and the restarts left the new region `undecided`.

## Cause

A new slot learns its level from its first minute, net of the sources that stood before. In a split, the new region's
track is dated after the acceptance, and is muted because the parent seems to watch it.

## Fix

Not fixed. `experiments/small_moves.patch` keeps a background through a small move, and an earlier state of it passed both
live scripts. Most other tests have not run with it, and after a real move of 2 m only 1 site in 6 returned to `clear`.
`experiments/split_acceptance.patch` passes two of its three cases.

## Test

The tests are in the patches.
