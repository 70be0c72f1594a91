# Count files with two meanings

Each of these was misread, or refused with a wrong cause. The tests are in `tests/importers/test_doubtful_counts.py`.

| Input | What happened | Cause | Now |
|---|---|---|---|
| `count,cps`, where `count` is 9 or 10 samples a row | The samples were scored, and no source was found | Only a constant column was a sample number | Refused if the column's variance is under 0.3 of its mean, and it does not vary with the other |
| Times that end with `(utc)` and `(cet)` | Refused | A lower-case word was always a remark, since `(est)` can mean estimated | A zone if only that aligns its rows with the others |
| Inclusive ends, or a live time that is a fraction | Passed, unless the first detector of one block showed it | The check saw one detector of one block, and no wide table's own columns | Every detector's steps are counted across blocks and short files |
| Three rows of 10 s without a unit | Whole numbers were sums, so 30 cps read as 3 | A default | The unit that gives the other detectors' rate, or refused |
| `--column x_m="KM post easting"` | The site was 1,000 times as wide | Any word could be the unit | Only the last word, or one in brackets. Another is refused. |
| A row for each pulse | With whole seconds it was read as 1 cps, without a warning. Otherwise it was refused with three different causes. | Equal rows were taken for repeated downloads | Refused as pulses |
| A clock that steps back 7 s | "Readings closer together than its interval" | Sorting hides the step | A spacing error reads the rows again in file order, and names the step |
| Short lines under a wide header, as after an unclosed quote | `MemoryError` | Each line of a 16 MB block was padded to the header's width | Such blocks are split into 4 million cells, so the refusal comes after 10,000 rows |

## What was tried or rejected

- Earlier rules read the first two files, but refused a log whose first detector was dead, and moved `(est)` rows by hours
  ([bug-consistent-columns-refused.md](bug-consistent-columns-refused.md)).
- Steadiness alone would refuse a mean rate beside its `cpm`. Those two are correlated, and a number of samples and a rate are not.
- Refusing every group of under 21 values also refused a good log in which one detector has its own interval. Its level settles the unit.
- Judging the steps whenever a detector has 8 would refuse large logs by chance: if jitter leaves a gap of 1 s in a quarter of the rows,
  7 of 8 match once in 2,600 times. They are judged at the end of a file.
- Pulses could be summed, but a second without one cannot be told from an outage, and false zeros would read as a fault.
- The rows before a clock's step could be shifted, but the file does not say whether the clock had jumped ahead or drifted.

Still unnoticed: inclusive ends or fractions in a log of under 9 rows a detector.
