# Damaged count files, and what files state

## Problem

A note `"mast bent` hid up to 4 MB of rows: of a table of 500 s, 4 s were read, without a message.
One `ERR` cell refused an import. Live times, unit columns and zones were ignored, and local times
were labelled UTC. `planning/files/counts/reader.py` now gives the importer batches with the stated
unit and duration, and counts whatever gives no reading.

## Quotes

| Option | Result |
|---|---|
| Refuse a block with fewer rows than lines | Refuses valid notes with line breaks, and a log for one typing error |
| Count the quotes of each line | `12" pipe,"mast bent` has two, and the second opens a cell |
| Parse such blocks with `csv` | Not measured; one note a block would send the whole file through Python |
| Rewrite the block to one row a line, only if Arrow's row count differs from the line count | Chosen. Clean files pay one comparison. |

Two stray quotes, `"bent` and later `12"`, are valid CSV for one cell. The rule: if the first and the
last line each have as many cells alone as the joined row, they are rows. A first idea, that any inner
line which looks like a row is one, fails a valid cell that an existing test holds.

Skipping unreadable rows opened a hole: a second header with its columns in another order was "a row
without a time", and the rows after it would have gone to the wrong detectors. Such a line is refused.
So that rows are not lost selectively, `1 200` is read: only counts beside a source have four digits.

## Time

| Question | Chosen | Rejected |
|---|---|---|
| Order of day and month | The one in which all dates of all files are valid, by reading ahead; else an option | The order that makes the days consecutive: it misreads a sample on the first of each month |
| The repeated hour | Runs of rows take the pass that puts them next to their neighbours in the file | A backward step per detector needs the file's direction, and misses a gap over the change. Holding the rows back takes two hours of the site in memory. |
| `CET` in a header | All zones that use it, and its fixed offset; refused on a date on which they differ | Either meaning alone: loggers without summer time and people both write it |
| No zone | The same `time_s` as before, shown without a zone | The site's zone from its position: many loggers keep UTC |
| Times with and without a zone | UTC for the latter, as the release documents, with a note. Refused if a UTC offset would make the two spans coincide or adjoin. | Refusing every mix, as the first version did: it broke files that followed the documentation |

Wrong guesses: any name that ends in a bracket was a time column with a qualifier, so `UTC offset (h)`
would have been one. `Duration:` above the header is often that of the whole log.

## What honoring statements broke

Logs of 25 detectors with a source of 8 cps, each with one line or column that the release ignored:

| File | First version | Now |
|---|---|---|
| `Alarm threshold (cps): 200` above 10 s sums | Read as cps: 75 cps | A unit in a line with a value is a setting's |
| An `interval` column of row numbers | Rolling sums: no alarm | Refused |
| `Interval: 5 min`, of the uploads, above 10 s rows | Rolling sums: 0.23 cps | Refused |
| `Unit: North`; a `yard` column of names | Refused | Ignored |
| One detector that logs `ERR` for most of the time | Refused | Missing readings |

Consecutive differences of rolling sums are independent, so the mean product of their signs is 0. For
independent rows it is -1/3. A ratio of variances at the stated lag was considered, and not built: an
hour has only a dozen windows of 5 minutes. The sign test needs about 200 rows a detector, so a wrong
statement above a shorter log is still believed.

A log without a zone that lay within the repeated hour had no duplicate timestamp. Sorting put its source
into the calibration, and the replay ended `clear`. A step back over an hour that repeats in some zone is
now refused. Refusing every such step would refuse hourly files that are sorted by detector.

## Site outages

The first version intersected the detectors' fault spans from the engine's health. For an outage of
zeros from 2,400 to 2,999 s it gave 2,471 to 3,605 s, since a fault stays listed for 600 s. An outage is
now a period in which no count changes, which gives the exact seconds for gaps, zeros and frozen values.

## Datums

`allow_ballpark=False` alone also refuses `+proj=utm +ellps=WGS84` and CGCS2000, for which no shift is
right. Accepting every datum on the GRS 80 ellipsoid would admit local ones, such as IG05. So a
list of earth-centred frames is accepted. `to_epsg()` names a `.prj` file without a datum after its
ellipsoid (`intl` became ED50), so it is used only if the datum is known.

## Speed

CPU seconds of the reader alone, best of three on a loaded machine; differences under a third are noise.

| File | fcaf8eb | First version | Now |
|---|---|---|---|
| Wide, 10,000 x 120 | 0.16 | 0.14 | 0.05 |
| Wide, 20,000 x 600 | 0.91 | 1.66 | 0.36 |
| Wide, 100 x 86,400 | 0.25 | 0.33 | 0.25 |
| 2,000 files of 200 rows | 2.2 | 5.8 | 1.2 |
| Long, 2 million rows, ISO times with jitter | 0.48 | 0.72 | 0.39 |
| The same with `24.03.2026` dates | 13.0 | 2.9 | Not measured again |

- Arrow's CSV reader costs about 1 ms a call and 10 us a column. Blocks of up to 2,000 rows without quotes
  are split in NumPy into one array of cells, which accounts for the first two rows.
- Small files gain from that too, from matching each header once, and from parsing up to 1,000 distinct
  whole numbers in Python, since Arrow compiles its patterns at every call. These were not measured apart.
- With `head_s`, which `coverage` passes, importing a day of 100 detectors takes 0.12 s in place of 0.39.
