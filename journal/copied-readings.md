# Copies and cycles

## Problem

Four loggers that began to copy a fifth raised a false alarm with one seed and hid a source with another. A log's cycles were found up to
32 rows, and live cycles not at all. Each copied series is Poisson by itself, so no statistic of one counter shows it.

## Design

| Question | Chosen | Rejected |
|---|---|---|
| Search | Hashes of a few rows, extended across missing readings: any slot and lag in one pass | A loop over lags and pairs: 31 passes found only short cycles |
| Evidence | Only readings that change, at the lesser of their mean and their steps' variance | All equal readings: saturated, stuck and smoothed counters agree for long |
| Which is the original | The only one whose earlier rate continues, by 1,000 to 1; otherwise all are masked | The nearest level: a wrong choice puts another position's counts into a cell, and can clear it |
| Long live lags | One hash for each page and slot, the highest, which does not depend on where a page begins | Raw pages: a checkpoint holds 128 s. Hashes in checkpoints: 45 kB a region for one pass of a cycle after a restart. |

With levels that spread by 18%, the original was masked too in 17 of 18 live runs and 12 to 14 of 18 logs (groups of 1, 4 and 20).

## What failed

- Members were first those with an equal hash. One missing reading split a group, and a copy was kept as the original of its part. They are
  now found by extension.
- In the hash table a collision overwrites. A cycle of two rows has one seed among the anchors, lost it in about a third of the loggers, and
  gave `clear` over a source. A seed that has repeated now stays.
- Marking copies last let the other rules name a cycle of two rows a moving average, with the rows before it.
- The full search doubled the stage's time for a live window, from 20 to 44 us for 169 detectors. A growing window now tests only its newest
  seeds, and the hash is a shift and a sum, which vectorizes: 2 us. Each page gets the full search once, 17 us.
