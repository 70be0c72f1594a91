# A rerun gave a new source to an old incident, and nothing was published

**Found by** an independent test of the core: after three outages of all nodes, about 1 in 9 sources had no alarm, and one region ended `clear`. It repeated only on busy cores.
A rerun of its script for repeated alarms also failed again: three elections each repeated a closed `past_source`.

## Reproduction

The whole cluster in the deterministic simulation took about 3 minutes for one run. `tests/engine/builders/outages.py` takes 15 s. It runs the nodes' scorers of two or three
regions under random outages, backfills in pieces, restarts from checkpoints, failovers, lags, and stalls in which a leader has no time for reruns.

| How it showed | Cause | Fix |
|---|---|---|
| A source of 22 cps had no alarm, and its region ended `clear`. | The rerun inherited a neighbor's source, 300 m away. Its first refit slid to the new source. A finding kept its inherited incident wherever it went, and that incident had ended. | A standing finding joins an incident only if that was published at its position. Otherwise it is a suspect like any other. |
| A source took the id of one that stood 178 m away at the same time. | The region had gone down after one report, so the other source seemed to have stayed for a second, and then to have driven off. | Only a moving track continues a source that was never seen to move. That replaced the rule for silent neighbors. A neighbor's ended source also updates a known incident. |
| Each election repeated a closed alarm. | The first listing was 52 m off. Its correction cited earlier seconds, so the engines kept the first as the newest, and took their own findings for corrections. | A better estimate at another position replaces the known one. A past track is compared with every published stay, whatever the state of that incident's track. |
| With that fixed, the script failed again: two elections listed a source 45 m from its right listing. | A follower's rerun had lacked the halo. Its poorer estimate passed for a correction, but did not replace the known one. | A poorer estimate with the same onset, which the listed source explains, is that source. A listing that reopens an id is always remembered. |
| A region that replayed its log repeated a neighbor's past alarm. | That source was listed and ended between two of its sparse reviews, and only the newest report counted. | A skipped report's sources count as ended ones. |
| A follower published the onset of an earlier id's source. | It gave that id's track to the new one. | The track takes the logged onset. |
| A source that arrived in an outage was listed again as a past one. | Its onset was dated at the start of the gap, so a rerun saw it "leave" there. | A pause needs a source that the rerun has seen before it. |
| The engine raised an exception. | A late page that was newer than the tested seconds had a negative length. | Empty spans are not tested for a pause. |

## Figures

The fixes were made on the first 60 schedules from seed 6870000, so only the last column is fresh. It has no reference beside it, and its errors led to two more of the fixes above and in
[the other file](bug-past-source-listed-as-present.md). No miss in 208 bounds that rate at 1.8% (95%), which does not show a lower rate than the reference's.

| | 52a4625e, 60 schedules | The first fixes, the same 60 | d646a293, 70 fresh ones |
|---|---|---|---|
| Sources | 165 | 165 | 208 |
| Missed | 1 | 0 | 0 |
| Ids that two sources share | 1 | 0 | 1 |
| Further ids that never merge | 8 | 2 | 7 |
| Opened as present, over 45 s after the source left | 3 | 1 | 0 |
| Still listed at the end | 1 | 0 | 1 |
| Ids over 40 m from any source | 1 | 1 | 1 |

## Wrong guesses

- That a slow leader lost the rerun. On busy cores alarms came up to 450 s late, because a leader with a backlog gives reruns no time, and a restart begins them anew. But none was lost that way.
- That counters were quarantined from a partial backfill. No rival is accepted while a page is late.
- That any incident found after a pause belongs to the later source. A remnant that continued the first id then hid the replacement.

**Tests.** `tests/engine/test_outage_schedules.py`, `tests/engine/internals/test_failover_identity.py` and `tests/engine/test_replaced_sources.py`.
