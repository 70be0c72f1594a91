# Late readings are scored again by a second engine

## Problem

Late readings were tested by fitting the region's own model as of each late page, and patching its tracks and changes. That was a second, weaker
engine: it saw a source only at page ends and at brief rises, followed a mover once, and kept the first estimate. Each way in which a patch met an
earlier one had a rule ([past sources](past-sources.md), [passages](bug-past-passage-second-id.md), [masks](bug-past-mover-masks-source.md),
[old backfills](bug-old-backfill-repeats-alarms.md), [last readings](bug-last-late-readings-never-cited.md)). Five cases stayed open:
a source that only cut-off detectors saw was 45 m off, or missed; one beside a passing source was missed; an old backfill repeated an alarm; and
35 cps were listed as 5 to 10. The last commit with that design is 04208cf9.

## Options

| Option | Result |
|---|---|
| Keep a checkpoint of each page, and restart the engine from it | Rejected on paper. A restart loses them, and that is when a backfill comes. |
| Rerun with the region's known sources subtracted | Rejected on paper. Their estimates come from partial readings, and a source whose onset lies in a gap masks that whole gap. |
| Rewind the region's state to the first late page, and run a whole engine from there (chosen) | All five cases pass. |

The rewound state keeps the bins and changes before that page, so a faint source that began earlier loses no evidence. Only standing sources are
carried over; a moving one is found again. A rerun's sources are matched with the region's incidents by *trails*, second by second. In each second a
trail belongs to the nearest source of the rerun, so a truck that passes a standing source takes nothing from it. That replaced the rules for the parts of one
passage, and the store's second copy of each restored page.

## Measurements

30 fresh outages of 60 to 200 s (seeds from 4560000), with 1 to 3 sources of 7 to 60 cps that stand or drive only within them, and a backfill in random order:

| Engine | Sources listed within 40 m, of 59 | Further ids | Runs that end in alarm | Mean time to the first alarm, s | CPU, s |
|---|---|---|---|---|---|
| Patches | 53 | 2 | 2 | 18 | 128 |
| Reruns | 54 | 1 | 0 | 24 | 158 |

These differences in recall are not significant. Three runs with a miss were replayed on time, and in each two sources shared an id there too.
The first alarm is later because a page now waits for all of its readings, or for a pause of 6 s, where 80% were enough.

## What failed, and wrong guesses

- **Starting at 80% of a page's readings.** Each further reading started another rerun, about ten for one outage. A rerun now waits at a page that is
  being filled, and a page that has been tested waits anew.
- **Adopting a source only at its end** would delay its alarm by the rest of its stay. It is adopted at each page, as if it had ended there.
- **Adopting it at once** gave a second id to a source that the region already listed from later readings, before the rerun had reached them. It now waits while
  it can still reach the start of a known trail.
- **Copying a past stay's steps into the region's model.** The scene fitted them in its coarse bins as a source under a shadow, and alarmed 6 minutes
  later. A past stay is now a mask. Passages are copied as they are.
- **A 5 s source that the patches had found was missed.** The guess was that the rerun lacked hindsight. The engine missed it on time too: the cleaning stage withheld
  its second reading, the trigger counted as false, and the screen rested for 3 s. A trigger with withheld readings is no longer false.
- **That rest had hidden a worse fault.** Scored second by second, as on a live node, nine adjacent counters that saturated together were quarantined
  one by one in their first 2 s, and never alarmed. No rival is now accepted while that many have doubled for less than a burst.

## Open

- A snapshot has no trails, so a node that was restored from one can repeat the alarm of a source that left over 30 minutes before.
- With 30% of the loggers' clocks 120 s ahead, a source of 10 cps in a shower still stayed at 6.2 cps on one of two seeds. Those readings are misdated, not late.
- A rerun has no neighbors' reports, and the archive has no halo. Each region therefore sees its own part of a passage.
- Two sources that share an id in the rerun share it in the region, and only the later position is published.

## Reruns that repeated, and ended a live incident

In `false-clear` seed 6 an incident ended in a rising shower, and its source got a second id 40 minutes later. There were three causes.

- A page counted as being filled only if one of its seconds had some of the region's readings, and not all. A backlog that drains in the order of
  time has no such second, and neither has one of the halo. Each delivery therefore started a rerun. A page that has just been tested now waits for all of its
  readings, or for a pause.
- Each rerun adopted its source as an ended one at every page, also over the live track that the previous rerun had left. Only a complete finding now replaces a live
  track, and none replaces one that stood at the start of the rerun. A live track from late readings is published again when its estimate improves.
- With the track alive, its next refinement fitted the shower's side as 274 cps, 137 m away. In rain a located source now keeps its estimate against one
  that is over two spacings away and doubles no detector.

**An earlier first test was undone.** With repeats bounded, a page could be tested first at three quarters of its readings. The 30 outages above then alarmed first after 21.7 s
instead of 24.5 s, with the same 54 sources listed. But that cost a quarter more CPU time, and first estimates were up to 50% too strong and were not always published again.
