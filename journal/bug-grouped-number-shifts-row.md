# An unquoted `1,523` was read as 1 if the last column was empty

Found by an independent check of the operator's tools, as a suspicion.

## How it showed

Under `timestamp,detector_id,count,note`, the row `1772373904,d0,1,523,` gave a count of 1, with no message. Only high
counts have a separator, so this hid a strong source. In a site file, `b,1,000.5,40,` put a detector at (1, 0.5).

## Cause

Empty cells past the header's width were always taken for trailing delimiters.

## Fix

`count_cells` keeps them if the row is longer than both the header with its trailing delimiters and the first decile of its block,
fills a later column than such rows do, and has two adjacent numbers. The row is then skipped and reported, or refused in a site or hosts file.

Under a header that ends with a delimiter, the longer row must have `d,ddd`, starting in a column that is read. If every row that exceeds the
header has one, all count as shifted: in a site file if they have a third adjacent number, and in a count file if the leading
cell repeats as thousands do. This also refuses a valid site whose rows all look like `a,100,200,4,`; the message names the trailing delimiter.

## What failed

- `d,ddd` alone: any two counts of a wide table can match it.
- Comparing with the shortest row: one cut row then discarded its whole block, if the writer ends each row with a delimiter.
- Comparing with the median row: a site with x over 1,000 m in most rows was still misread.
- Ignoring the header's own trailing delimiter: a logger's `512,HIGH,` among `301,` was skipped, which hid a strong source that the release found.
- Requiring `d,ddd` as well: a decimal comma then shifted a row silently, and numeric ids still matched.
- Requiring no number at all: `d0,512,HIGH,` was again skipped under a header without a trailing delimiter. The test's header was
  changed along with that attempt, which hid it; the test now has both headers.

Independent checks and a second reading showed the last five.

## Test

`tests/planning/test_count_damage.py`: the tests of grouped numbers and of trailing delimiters.
