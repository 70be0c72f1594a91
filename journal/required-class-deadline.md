# When a visit without its required class sounds

## Problem

0.5.0 kept a visit quiet while its class was unknown, because a passing truck is often unknown. So every failure to measure was silent too. The opposite rule costs alarms for harmless visits.

## Options

336 visits on a virtual desk, seeds 6430001 to 6430336, with the simulator's spectra and a spectrometer at every point of the grid. The harmless sources were patients with Tc-99m, F-18 and I-131, and
cargo with K-40 and Th-232. The threats were Cs-137, Co-60 and Pu-239 in steel, and bare U-235. The alarms were scripted, and all rules were applied to the same records.

| A visit sounds | Harmless, of 240 | Threats, of 96 |
|---|---|---|
| Only if its class is excluded, as in 0.5.0 | 5 | 94 |
| Also unless it has its class, or looks like it and lacks only the counts against masking | 11 | 96 |
| **Also unless it has its class** | 46 | 96 |

The second rule is far quieter, but it is the plain posterior of `isotope-class.md`. That called 31 of 290 threats harmless that gave half of the excess, against 0. The safe rule was chosen.
39 of its 46 alarms were at 10 cps, and 31 of those were visits of 30 s.

## Design

- **The deadline is a function of histories and records.** A record "not shown", written by the identifier, would have been simpler. It would be missing exactly when no spectrometer is in reach or the identifier fails.
- **A record counts by when it was stored,** and not by the seconds that it measured. Otherwise a late class would silence an alarm that had sounded.
- **The timeout is 300 s,** since 66 of 108 harmless trials had their class by then, and 70 by 900 s. A visit that has ended gets 30 s, and stays open meanwhile.
- **A timeout has a key of its own,** so another class sounds again after it was acknowledged. It is tested only if no other limit is exceeded, and an all-clear covers it. Otherwise it would repeat answered alarms.
- **Old visits stay closed.** A desk stores an `upgrade` record when it first holds a required class. Visits that ended before the earliest such record have no deadline. So one that ends while
  both desks are stopped for the upgrade sounds only if its class is excluded.
