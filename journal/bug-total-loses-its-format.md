# A serial total was archived as counts, or no longer sent

Found by the independent check of the operator's tools.

## How it showed

A source of 20,000 cps passed a 16-bit total, and 127 totals were archived as counts. A wrap during an approach
silenced the detector until its restart. After 140 lines of text came totals as counts, and one lost digit gave a reading of
5.9 million.

## Cause

Each wrap discarded the known format, so the format was identified again 40 times a day, and most often beside a source,
where that is hardest. Lines that showed no format ended as counts, even after a total.

## Fix

A fall that the recent increments explain, modulo a binary or decimal register, keeps the format. After a total, only
lines that scatter like counts are counts. The first increment of a 15-fold jump is dropped. A first version compared with one adjacent
increment, which an independent check defeated with two corrupt lines.

Letting a refused moving average return to a total was rejected: an average over a ramp has steady increments too.
Cost: one second of a source that appears suddenly.

## Test

`test_a_source_that_passes_a_16_bit_total_gives_exact_counts` and the two tests after it.
