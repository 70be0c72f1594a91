# Many sources with one onset were taken for one source's fringe

**Found by** the independent check of the engine. `bug-simultaneous-sources-vetoed.md` left it open.

**How it showed.** Nine sources of 20 cps were listed as one of 27,000 cps, 280 m off the site. Six of 5 cps could leave no alarm.

**Cause.** Not the rain field, as the expected failure said. A step of a whole region had one explanation: the fringe of one
source, with any scatter. The first track was replaced by a distant source, or fitted to all peaks, and its prior absorbed the rest.
The step's baseline could also contain the source, if the step was dated over 2 s after the track's onset.

**Fix.** `engine/source_sums.py` fits the step as a sum of point sources, with a likelihood that compares with the fringe's.
If the sum is likelier, no distant source is assumed. From 10 nats on, each certain source gets a track, and a misplaced track is moved to one.
A lone track two spacings inside the region also counts as an explanation of the step, which fixes the triple of
`bug-located-source-replaced.md`. The baseline precedes every change within 8 s of the step.

| Sources, 85 m or more apart, on 12 sites | Unlisted after 130 s, before | After |
|---|---|---|
| 6 of 5 cps | 26 of 72 | 3 |
| 6 of 20 cps | 3 of 72 | 0 |
| 6 of 100 cps | 26 of 72 | 2 |
| 9 of 5 cps | 82 of 108 | 3 |
| 9 of 20 cps | 41 of 108 | 0 |
| 4 cps, 78 or 110 m from one of 20 or 35 cps | 20 of 48 | 16 |
| The same beside 150 cps | 18 of 24 | 18 |

**What failed.** The last two rows. In the two cases that I read, the faint source is fitted at its position but adds only 10 to 12 nats
beside the other's scatter, and 18 are required. A lower threshold was not tried, since a few dozen hotspots cannot measure its ghosts.

**Two more causes.** The search for the sum could take the common level of many sources for one distant source, and stop there.
A second search now starts from every peak. And a source whose nearest detectors were too high for the fit did not count as inside the
region. On 12 sites with sources anywhere 85 m apart, the unlisted of nine of 5 cps fell from 22 to 5 of 108, and those of six of 100 cps from
6 to 1 of 72. The engine's CPU time rose by 9% to 27% in the campaigns that have a regional step.

**[Fixed later](bug-strong-sources-fitted-as-one.md): a source in a gap between detectors** (`simultaneous` 3310019). Its step lifts too few detectors to start the fit.
Starting it at every sharp onset found the source, but with 8 to 13 nats, and listed no further source on 60 other sites. That was not kept.

**A pulsed source, since fixed.** A 5 cps source that is on for 10 s a minute alarmed on 2 of 6 sites. On three, no pulse came within
3 nats of the alarm threshold, and the mean is a quarter of the target. On one, the detector under it was quarantined as `bursting`.
See `pulses.md`.

**Cost.** The fit takes 5% of the CPU time of the `hotspot`, `beside-hotspot`, `strong` and `simultaneous` campaigns, and none without a
regional step. On 32 fresh seeds of each it added two tracks, neither of them a ghost.

**Tests.** `tests/engine/test_simultaneous_sources.py`. The open cases are in `tests/engine/test_open_misses.py`.
