# The rerun of an interrupted split divided the region again

Found by the independent check of the operator's tools.

## How it showed

After Ctrl-C during the calibration, the same `plan --revise --split 0` gave three regions for two. Regions never merge.

## Cause

The master was stored before the interruption, and `--split` is the one change that the site file does not state.

## Fix

`pending.restarts` names the divided regions, and a rerun skips them if the stored master has their result.

## Test

`test_the_rerun_of_an_interrupted_split_divides_once`.
