# Importing count logs

## Problem

The reader took every value for one second's count, so logs of 5 s and 60 s made a 7 cps source
read 26 and 509. It knew one wide CSV file, which it held in memory, at most 2^30 counts. A day of
20,000 detectors has 1.7e9.

## Design

1. Arrow splits blocks of text into string columns. Each distinct text is parsed once, by the same
   code for CSV and Parquet. A block that Arrow rejects (short rows, a repeated header) is split
   again by `csv`, which also gives line numbers.
2. An external sort groups the readings by detector. Exports come by time, by detector, newest
   first or overlapping, and every later question is about one detector's series.
3. The interval, alignment and unit are inferred, and each sum is dealt over its seconds.

The sort keeps no line numbers. An error found afterwards reads the files again to name its line.

| Question | Chosen | Rejected |
|---|---|---|
| Exposure of N seconds | A multinomial split, which gives exactly Poisson seconds | Equal shares have no variance, so the learned dispersion would be wrong. An engine with exposures would change every kernel for an offline use. |
| Is a timestamp the start or the end? | The start, as for `time_s`. If the logger means the end, decisions are late by one interval, never early. | The end: early in the other case |
| Interval | The shortest common step, per detector | The median step takes 70% loss at 1 s for 2 s sums. The greatest common divisor fails with any jitter. |
| Jitter | Cut, round or snap to the mean phase, whichever leaves no overlap and the fewest gaps; else delay each reading by up to a quarter interval | Cutting alone merges readings whenever jitter straddles a second |
| Sum or rate | Dispersion, from (a - b)^2 / (a + b) of consecutive values | The column's name: `count` holds both |

## What failed

- Snapping within a quarter interval absorbed a 25 s change of phase in a 60 s log, and moved half of
  the readings 12 s early. It is now limited to a tenth.
- Counts per minute were first inferred at any interval. On a generated 3 h shower of 100 detectors,
  900 s rates in cps had 58 times the Poisson dispersion and were read as cpm; cpm at 120, 300 and
  900 s was read as sums. Over 60 s, fractional values are now cps or refused. Sums at 2 to 900 s,
  and cps at 2 to 120 s, were read correctly. Whole cpm values at over 60 s in a column not named
  `cpm` can still pass for sums.
- A single point (5, 7) in `X,Y` was taken for degrees. Whole numbers are now metres.

## Speed

`benchmarks/count_import.py`, CPU seconds of single runs on a loaded machine, so only ratios of two
or more mean anything. Each run checks the total of all counts. Version 0.1.0 reads only wide CSV.

| Detectors x seconds | Format | 0.1.0 | First version | Now | Peak memory |
|---|---|---|---|---|---|
| 100 x 600 | Wide CSV | 0.01 | 0.22 | 0.18 | 80 MB |
| 100 x 86,400 | Wide CSV | 0.78 | 0.99 | 0.86 | 162 MB |
| 100 x 86,400 | Long CSV, jitter | | 5.1 | 3.4 | 296 MB |
| 20,000 x 600 | Wide CSV | 0.79 | 4.5 | 4.5 | 479 MB |
| 20,000 x 600 | Long CSV, jitter | | 12.5 | 6.3 | 316 MB |
| 20,000 x 3,600 | Long CSV, 60 s | | 21.8 | | 187 MB |
| 20,000 x 86,400 | Wide CSV, 5.2 GB | Refused | | 260 | 582 MB, under a 4 GiB address limit |

- The worst gap was the long format on a large site: each 1 MB block looked up 20,000 ids in Python,
  8.6 of 20.9 profiled seconds. `index_in` and 4 MB blocks removed it.
- Jittered timestamps are nearly all distinct, so parsing each distinct text gains nothing. Casting
  whole numbers directly took the 100-detector day from 4.9 to 3.4.
- Arrow is not faster than `numpy.loadtxt` on plain wide integers: about 60 against 20 to 30 ns a
  cell, and no faster as int32 than as strings. It is there for strings, timestamps and Parquet.
  Shorter blocks for wide tables were slower.
- What remains: loading Arrow, most of the small case; about 0.1 ms of Python per detector, which
  shows in short, wide files; and NumPy's multinomial, 200 ns a dealt second. Scoring takes about
  400 ns a count.

## Weather in a short log

Of 400 random clean logs, 367 were read right. Seven logs of rates were taken for samples of one second or minute, because a shower or a
source had raised the dispersion of their 12 to 25 rows by the interval's factor. Three were refused as overlapping, and three with a named
unit as of an unclear one.

| Change | Effect |
|---|---|
| A noise floor: second differences, clipped until they could be chi-squared | Right in all but the logs with few undisturbed rows |
| The same for whole numbers without a unit | Wrong: 11 smooth sums became cps. They keep the plain dispersion. |
| Values that a unit turns into whole counts without a common factor have that unit | Reads halves as cpm over 120 s, named or not |
| Without a steady row, fractional rates are refused with that cause | Instead of a guess between a mean and a sample |

Now 388 are right and 11 are refused with the true cause. In the last, a source passes 3 m from one detector within a row of 2 s: 69 counts
on a level of 1, with no other detector lifted. That is also what a flipped bit gives, so the row is left out and reported as corrupt. Testing
the ring as in longer rows changed nothing.
