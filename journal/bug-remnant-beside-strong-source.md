# A source that weakened beside a stronger one ended while it stood

**Now.** [The scene](scene-fit.md) replaced the modules named below, and the tests that were expected to fail pass.

**Found by** an independent check of the engine, with `replay`.

**How it showed.** 80 cps, 140 m from 400 cps, fell to 10 cps. The incident ended as `signal_lost`, and did not alarm again.

**Cause.** A large drop is first taken for an end, and a lone remnant then alarms anew. But the background model keeps only the sum of the standing
excesses, and splits it by their priors. So it booked the remnant to the stronger source.

**Fix.** At each page's end, `remnants` compares the counts at an ended track with the rates from before its arrival, which measured the other sources.
A source at that position reopens the id.

| Remnants of 5 to 50 cps, 70 to 160 m from 100 to 5,000 cps | Before | After |
|---|---|---|
| Unlisted at the end (18 sites from seed 3620400, used in development) | 8 | 1 |
| The same, on 24 fresh sites from 3620900 | 10 | 1 |

The check's six sites now keep their source.

**What failed.** With corroboration from all but the highest mast, one or two faulty counters at that position passed for a remnant on 9 of 20 sites.
Without the two highest, none does. A 30% shadow that came there a minute before the source, and then left, passed for one on 8 of 20. So a known
obstruction, and any drop in the 3 minutes before the arrival, now add to the variance.

**Cost.** The first version raised false alarms. The table predates their fix, which leaves some remnants `unverified`:
[bug-departure-as-remnant.md](bug-departure-as-remnant.md). The incident is absent for up to a page after the remnant is measurable.

**Open.** The test needs rates with the stronger source and without this one. There are none if this one arrived first, with it, or over 30 minutes ago.
Keeping each track's measured step would cover those, and changes the stored state.

**Tests.** `tests/engine/test_changed_sources.py`; `tests/engine/test_open_misses.py` for what is open.
