# An escalated alarm fell silent when a further source arrived

Found by an independent check of the clients. The release has it too.

## How it showed

"3 sources where Gauges has 2" had escalated. A fourth source arrived, two ids merged, and every incident became `explained`.

## Cause

`are_distinct` needed two estimates within 10 s of each other. A standing source's estimate is not renewed, so it had none.
The test of `bug-merge-spreads-all-clear.md` renewed it in every decision.

## Fix

An estimate holds until the next one at the same position. The last one of a source that stands holds until its incident ends.
One that a displacement or a merge follows holds until a minute before that. The first version gave it no duration, and an
independent check showed that the alarm still fell silent when two of the sources drove off together.

## Test

`test_a_merge_keeps_the_count_of_a_source_whose_estimate_is_old` in `tests/desk/test_further_sources.py`.
