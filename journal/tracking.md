# Tracking: one incident for one source

`source-changes.md` and `paths.md` replace this design.

An accepted source becomes a track, which the region subtracts and follows. The first tracker treated
a source as a series of stationary segments and searched a grid for each change. It failed in four
ways. Counts here are from tuning seeds; docs/detection-figures.md has the figures on fresh ones.

## Moving sources split into several incidents

A faint source is invisible in any window short enough to treat it as stationary. One bad fit made
the track fade, the search stayed near the stale position, and the source opened a new incident. One
fit on 4 s of readings landed 500 m away at strength 3,900.

Trials that gave one incident over 800 m:

| Tracker | Strength 20, 8 m/s | Strength 7, 2 m/s |
|---|---|---|
| Segments and a grid search | 29 of 30 | 22 of 30 |
| A particle filter chooses each segment's position and length | 20 of 20 | 20 of 20 |
| Its strength reverts to the accepted one | 28 of 30 | 30 of 30 |
| Tempered weights, and half of the particles move to a fit that disagrees | 60 of 60 | not run |

The published estimate is still a stationary fit on cited readings, so an audit can recompute it.

- Without the reversion, the particles of a source that had left weakened until they fitted noise,
  and the incident wandered off while the real source opened another.
- Wrong guess: strong sources would be the easy case. One second beside a detector is worth hundreds
  of nats and left a single particle with the wrong velocity. Tempering to 30 effective particles fixed it.
- Strength 5 at 8 m/s still splits in a third of the trials.
- The outdoor IRSS source adds only 10 to 15 cps to 165 in the sparse half of its field. The filter
  extends the track but does not make the first alarm earlier; that needs a search over moving hypotheses.

## Ghosts around a hotspot whose readings are late

Offline, strength 100,000 gave one incident. In the cluster simulation at 10% loss with a leader
killed, the readings nearest to the source arrive 10 to 20 s late, and its edge fits as weak sources.

| Change | Seeds that end with one open incident |
|---|---|
| None | 2 of 10 |
| A fit that leaves its surroundings lifted waits up to 20 s; a track merges into one that outweighs it | 18 of 20 |
| The lift is also tested on the newest 2 s | 29 of 30 |
| A doubtful track moves to the best single source for the highest detectors | 20 of 20 |

The first two changes were not measured apart. The third was needed because a 23 s window diluted a
one-second step until it fitted well. Without the fourth, hiding the readings within 180 m for 12 s
once left three ghosts and no incident at the source. Rejected on paper: not opening a doubtful
track, because the background filter would then absorb the step and with it the source.

Two smaller faults: reports of one source from several neighbours each created a track, which delayed
merges by up to 50 s; and a neighbour's distant track explained a second hotspot by raising its own
strength, which delayed that alarm from 3 s to 27 s. Only its owner's report may raise it now.

## Showers that graze a corner

One-hour showers over a region gave no false alarm in 400 trials, yet 80 region-days gave 6, or 105 a
week for the city. In the four that were examined, a shower's side edge lifted a few detectors in a corner of
the halo. The weather filter stayed inactive, and the fit put a source 20 to 50 m outside the bounds. Those episodes always
centred the shower on the region, so they could not show this; the case `grazing` does.

| Change | Result |
|---|---|
| Evidence older than 25 s counts only within 0.2 spacings of the bounds | 0 in those 80 days; 2 in 1,000 grazing episodes, at the site's edge |
| The source must beat the best straight rain edge by 5 nats, on such evidence | 0 in 2,000 episodes; dry delay unchanged |

A harder test then sent +50% with a 150 m edge across a corner of the site, 39 times:

| Edge test | False incidents | Cost on a site of 100 detectors, of 1,000 sources |
|---|---|---|
| Coarse linear ramps, on evidence older than 25 s | 23 | not run |
| Smooth ramps, 20% response scatter, at any age | 1 | not run |
| The same with a margin of 25% or 5 nats, and an exemption for abrupt steps (kept) | 0 | 7 more never found, all within 75 m of a corner |
| A margin of 1 nat | 28 | 1 more never found |

At a corner, three lifted detectors are all that either a source or an edge shows. The trade is
between a blind spot at the site's four corners and false alarms, and the false-alarm budget wins.

## The radius

The posterior's 95% radius held in 90.1% of 1,000 first alarms, and in only 62% where it was under
6 m. An alarm selects favourable noise, and shielding shifts the fit. Raising the floor from 2 to 3 m
alone gives 91.5%, and a factor of 1.08 with it gives 94.2% (95.8% a minute later).

## Left open

Over 24 hours with ten restarts the incident stays open, but its strength drifts (0.3 to 1.5 times
the truth at strength 3.5). The filter divides each slow change between the background and the
source. Pinning the strength would keep a decaying source in alarm for ever, so it was not done.

Thirty fresh weeks still gave 12 false alarms, against a target of 5. Seven came with rain and were
not examined one by one. Three came from detectors with weak, frequent bursts. Such a detector also
takes its region in and out of `suspect` thousands of times in a week. A quarantine after a few
suspicions of one detector would probably cure both; it was not tried.
