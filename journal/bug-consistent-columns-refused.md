# Checks of competing columns refused or misread ordinary files

An independent check of that validation found each. None was released.

| Symptom | Cause | Fix |
|---|---|---|
| A partly empty `gamma_counts`, or a running total in `gross_counts`, was read in place of `counts` | Those names came first | `counts` is first again, and [is refused if it is lower](bug-net-counts-read.md) |
| Files of one detector each, with a gateway number, were refused | Each block was judged alone | All blocks are judged together |
| A dead first detector was taken for a sample number | Only that detector was tested | Zeros are no sample number, and the block's other detectors must agree |
| `Date,Time,gate-1,Date.1,Time.1,gate-2` was refused, and so were times that differ by milliseconds | A date was compared with a time, as text | Dates are compared with dates, and times to the second |
| `14:05:00 (est)`, for estimated, was US Eastern time | Zones ignore case | A lower-case word in brackets is a remark, unless it names UTC |

- **Limit:** A file of one detector that is frozen above 0, beside another varying count column, needs `--column count=NAME`.
- **Tests:** `tests/planning/test_alternative_columns.py` and `test_unknown_statements.py`.
