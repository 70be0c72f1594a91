# Sources with one onset were quarantined as a group, or vetoed each other

**Found by** the independent check of the engine.

**How it showed.** Of 48 pairs of 20 cps sources that arrived together 120 to 200 m apart, 15 raised no
alarm, and their detectors were quarantined as `high`. Of 32 such sources that arrived in fours during an
outage, 9 were never listed.

**Cause.** A source explained one peak, or two of the target strength, and its rivals explained them all.
A group took the highest rises within 8 spacings, adjacent or not, so its lead grew every second. Faults,
a ship and a rough rain field also took a part of each peak.

**Fix.** A group grows from the detector that gives most of the source's evidence, through adjacent ones
only. `engine/simultaneous.py` fits all separate sources at a peak's onset. If they explain the region's
steps, the peak is classified with the others subtracted under every hypothesis, and located without them.
Each rival is also tested as the cause of all the peaks, against the posterior odds of those sources, so a
ship, a cable or a large group is not cut into pieces.

**What failed.**

| Attempt | Result |
|---|---|
| The group's joint statistic from the subtracted steps, with the others added back | Those steps keep the sources' scatter. Of 60 groups of 5 or 7 at +30 or +60%, 11 alarmed, against 2 before. |
| That statistic from the first classification | 7 of 60: it had discounted the group's far members as outliers. From the unchanged steps: 1 of 60. |
| A ship as the cause of all peaks, at its usual margin | Its 50% scatter fits any two peaks: 1 of 60 pairs of 7 cps sources raised no alarm. |
| No ship as their cause on open ground | 11 of 20 sudden, round shadows alarmed as they left, against 4. With the open-ground margin of a stack: 4, and no silent pair in 180. |
| The first estimate from the smoother's steps less the others | After a gap the field holds a part of the sources, so a 20 cps source was fitted as 3 cps and merged into its neighbor. |
| Subtracting sources of any strength, however few detectors are read | 2 of 24 fresh hotspots got a ghost, against none before: their fringes fitted several sources. The fit now needs half of the detectors, and no source above 40 times the target. |

**Cost.** A peak with other sources is classified twice. The fit adds one or two source searches to any
other classification. Of 40 further hotspots, one (`hotspot` 3120035) gets a ghost for under 60 s that it had not before.
It alarms 3 s after the onset, and merges 20 s later. Making every new track wait 20 s as a possible fringe removes it. That was not kept: it delays true alarms
by as much, and `may_be_fringe` holds back only those at a neighbor's detectors, which that neighbor can list.

**Later.** Six or more sources are in `bug-many-sources-taken-for-a-fringe.md`.

**Tests.** `tests/engine/test_simultaneous_sources.py`, and the `simultaneous` campaign.
