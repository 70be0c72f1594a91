# The first of two fields labelled CPS was archived

Found by the independent check of files.

## How it showed

`Neutron CPS: 1, Gamma CPS: 31` archived 1. A lead: a status line that came with a count displaced it.

## Cause

The parser took the first match. And every line, even text, was given a second of its own.

## Fix

A second labelled number makes the line unreadable, with a logged cause. Text that leaves no second for itself
takes none.

## Test

`tests/runtime/test_stream_formats.py`: `test_a_line_with_two_counts_is_no_reading`,
`test_a_status_line_does_not_displace_a_count`.
