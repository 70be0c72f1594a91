# An unquoted `1,523` was read as 1 if the last column was empty

Found by an independent tester of the operator's tools, as a lead.

## How it showed

Under `timestamp,detector_id,count,note`, the row `1772373904,d0,1,523,` gave a count of 1, with no message. Only high
counts have a separator, so this hid a strong source. In a site file, `b,1,000.5,40,` put a detector at (1, 0.5).

## Cause

Empty cells past the header's width were always taken for trailing delimiters.

## Fix

`count_cells` keeps them if the row is longer than the median row of its block and also fills a later column
than such rows do. The row is then skipped and reported, or refused in a site or hosts file. A test for `d,ddd` was rejected,
since any two counts of a wide table can match it. The first version compared with the shortest row. An independent tester showed that
one cut row then discarded its whole block, if the writer ends each row with a delimiter.

A block in which most rows are shifted still passes, and so does a shifted row with an empty last column that most others fill.
Both have the shape of such a writer's rows.

## Test

`tests/planning/test_count_damage.py`: the two `test_a_grouped_*` tests, and the two `*_trailing_delimiters_*` tests.
