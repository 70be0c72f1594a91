# Two faint sources that arrive together

## Problem

Two target sources 100 m apart were one incident each in 51 of 60 trials, against 59 at fcaf8eb on the same seeds. In five of the nine misses
neither alarmed. One point source fits two peaks badly, and a ship's shadow covers both. So 10 to 30 s after the onset the source was 7 to 11 nats behind
an unseen departure, and the steps were accepted as one.

## Options

| Option | Result |
|---|---|
| The open-ground prior alone (`yards.md`) | All but one of those misses on the first 50 seeds stayed: the ship's lead grows with time |
| Free the second peak under every hypothesis, as outliers are | Not built: it also frees half of a real ship |
| A pair as a part of the source's statistic, at odds of 1 in 1,000 | 59 of 60. But 5 s of a burst along a row alarmed |
| Chosen: the same, carried over by its odds against faulty detectors | 59 of 60, and no alarm on those bursts |

The burst alarmed because the classifier had freed the row's distant detectors, and the pair's statistic still included them: 259 nats against 178.

The pair counts against rivals only. The alarm threshold is still met by one source. It does not count in rain or in a yard, where a second rise is
more likely to be the field's error or a second departure.

## Later: the second source as a fringe

The test of young tracks against an unknown source's fringe took the other source's excess for that fringe, and withdrew a real incident in 2 of the 4
seeds of `test_pairs.py`. Located tracks that arrived in its window are now subtracted first. On fresh seeds, 38 of 40 pairs were then two incidents.

## What is not solved

- With seed 4 of that test's scenario, the first estimate lay 36 m from its source, toward the other one, which was then taken for its fringe. The test runs seeds 0 to 3.
- Two sources of 2,000 cps, 100 m apart, are two incidents in 6 of 40 trials. The first track's prior allows a misfit of 3 times its own excess, which absorbs the second.
  That needs a fit of two sources, and a guard against the ring that overloaded counters leave. Not built.
