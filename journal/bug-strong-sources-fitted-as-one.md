# Strong sources that arrived together were one incident between them

**Found by** the independent check of the engine, and the `simultaneous` campaign (seed 3310019).

**How it showed.** Two sources of 1,000 cps, 108 m apart, were listed as one of 2,700 cps midway. Six were listed as one of 20,000 cps,
and 32 healthy counters were quarantined as `overloaded`.

**Cause.** The fit of a sum left out every counter above 200 cps, because it might be overloaded. Only those counters separate strong
sources. The fit also needed a step of the whole region, and took an offset of 1% of the background for a distant source's fringe.

**Fix.**

- The sum uses every counter whose counts are Poisson, and withdraws its quarantine. Its rival, one source, may make counters fold back.
- It is fitted after every sharp arrival, with a scatter of 0.15 where its residuals are that small, and corrects a misfitted track.
- A source that is only likely, or a faint one whose step lies in a gap, becomes an `unverified` item. Under an alarm such an item
  was never published; now it is.

| Sources, 85 m or more apart, on 20 sites that were used in development | Unlisted after 130 s, before | After |
|---|---|---|
| 4 of 200 cps | 14 of 80 | 0 |
| 6 of 1,000 cps | 116 of 120 | 0 |
| 3 of 3,000 cps, with scatter | 18 of 60 | 0 |
| 4 of 33 to 1,000 cps, with scatter | 8 of 80 | 0 |
| 9 of 5 cps, with scatter | 9 of 180 | 2 |

On 240 fresh sites with 2 to 6 sources of 50 to 3,000 cps, 1 of 1,000 is unlisted; 239 were. In `simultaneous`, 8 of 335 have no alarm, against 9
(120 seeds from 3502000). The two of seed 3502043 were new: the sum corrects a track while it leaves other sources
to the classifier, which then loses them. Omitting that correction, or delaying it by 90 s, fixes that seed and loses 3310019 again. With its strengths raised to 150 to 3,000 cps, 6 of 240 are unlisted or over 30 m off, against 34. `hotspot` (100 seeds from
3504000) has the same one ghost, and `beside-hotspot` (80 seeds) alarms on 143 of 240 targets within 90 s, against 142.

**Cost.** Up to 27% more CPU time in those campaigns and `strong`. Of 330 synthetic hotspots, 15 get a second incident, against 13; all three new ones are beams.

**What failed.** The trials without a second source were 330 hotspots with beams, lobes and nine kinds of overload, and 360 weaker
sources with a shower, a fault, a group or a stack.

| Attempt | Result |
|---|---|
| Leaving out only the counters that wrap | 2 hotspots became 3 and 6 incidents on the ring around them. No high counter is used once two wrap. |
| A sum at every arrival, without dating each source | A group that stepped minutes later alarmed on 5 more of 30 sites, and most faults made an item. |
| Tracks for the sources of a step in a gap | Second incidents rose from 25 to 51 of 360: a stack or a group in the same gap has that shape. Only a source that doubles four detectors gets one. |
| Tracks for the faint sources of a local step | An independent check got a ghost in 8 of 25 cases in which a truck left within 10 s of a source's arrival. They are now items too. |
| Items that end only by exclusion | A shielded source's scatter withheld `clear` for 12 minutes after it had left. They now end with it, unless the node restarted. While it stands, they remain. |

**Seed 3502043, later.** The sum located the lost source from 8 s on, but left every faint source of a local step to the classifier. Now it tracks one
that has no track after 90 s, if its own counts date it within 2 s of the step. That seed passes. On 108 sites (from 3620700 and 3620800) with a departing
truck or faulty counters within 10 s of an arrival, the number of second incidents is unchanged: none for trucks, and 25 of 54 for
[faults](bug-fault-taken-for-companion.md).

**What this fix left.** 4 cps that arrive 78 m from 35 cps, both between detectors, were listed on 5 of 15 sites (3 before) and an item on 4 more.
Of 15 such faint sources, each was listed or an item 5 minutes after the stronger one had left. Strong sources that arrive a few
seconds apart left a ghost on 2 of 20 sites: the search for companions fits at most 110 cps, and runs before the sum has 9 s of counts.
[The ghost](bug-staggered-strong-sources.md) was fixed later, and [the faint source](bug-close-sources-share-incident.md) in part.

**Tests.** `tests/engine/test_simultaneous_sources.py`. The faint source is an expected failure in `tests/engine/test_open_misses.py`.
