# An unquoted `1,523` was read as 1 if the last column was empty

Found by an independent tester of the operator's tools, as a lead.

## How it showed

Under `timestamp,detector_id,count,note`, the row `1772373904,d0,1,523,` gave a count of 1, with no message. Only high
counts have a separator, so this hid a strong source. In a site file, `b,1,000.5,40,` put a detector at (1, 0.5).

## Cause

Empty cells past the header's width were always taken for trailing delimiters.

## Fix

`count_cells` keeps them if the row is longer than the shortest complete rows of its block and also fills a later column
than those do. The row is then skipped and reported, or refused in a site or hosts file. A test for `d,ddd` was rejected,
since any two counts of a wide table can match it. A block in which every row is shifted still passes: nothing in it
differs from a writer that ends each row with a delimiter.

## Test

`tests/planning/test_count_damage.py`: the two `test_a_grouped_*` tests, and `test_trailing_delimiters_that_shift_no_cell_lose_no_row`.
