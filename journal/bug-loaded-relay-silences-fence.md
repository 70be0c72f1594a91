# A node's death silences the end of a fence

**Found by** the independent check of the core.

**Symptom.** On a 2 km fence of 50 x 2 detectors at 5% to 10% loss, 18 to 30 detectors stay silent after an end node dies. Release
2287582 had 0 to 10. The simulation shows it in both: the end-to-end tags made an existing overload more frequent.

**Cause.** About 40 detectors end up behind one or two relays, and nearly all their readings are late ones.

1. A relay sent late readings only in the gaps between its rounds, as records of up to 65 B that were cut without regard to the gap.
   It forwarded about 20 a second, and its transmitter idled for up to a fifth of the time.
2. The rest waited first in, first out, in a queue of 600. Every reading then arrived 30 s late, and 18 s count as silence.
3. No detector took a busy route while it had a route. All routes near a busy one are busy, so each detour after a loss burst stayed.

**Fix.**

1. Late records are cut to fit the frame. A relay with 8 late readings left when its round is due adds the round to them, and
   alternates full frames with ACKs. One such relay forwarded 50 readings a second.
2. Slots take turns in that queue, each with its newest reading.
3. A detector on a busy route takes a shorter busy one.

No message changes, so earlier firmware can share the mesh.

**Result.** The check's script has no silent detector at 5% or 10% loss, and alarms in 16 to 32 s, not up to 103 s. The table gives
the mean number of silent detectors, and the share of readings over 15 s late, from 60 s to about 4 minutes after the death. Each cell
has 4 simulated sites that were not used for the fix. The 10% channel also duplicates and reorders 5% each.

| Site, loss | 2287582 | b058fcf | Fixed |
|---|---|---|---|
| 2 km fence, 5% | 4.0, 6.2% | 7.4, 10.9% | 0, 0.6% |
| 2 km fence, 10% | 11.7, 18.8% | 20.2, 27.3% | 0.1, 3.3% |
| `harbor`, 10% | 0, 1.3% | 0.6, 3.8% | 0, 0.9% |
| 4 km fence, 2% | 28.5, 31.7% | 33.1, 35.3% | 4.8, 13.1% |
| 4 km fence, 10% | 32.8, 38.4% | 34.7, 39.1% | 18.3, 28.6% |

**Cost.** A backlogged relay's own readings are late ones too. Without a fault, the grid's bytes and median delay are unchanged.

**Not fixed.** On the 4 km fence in single file, a route has about 15 hops, and each loaded hop takes about 1 s. The farthest detectors'
readings are often over 18 s late.

**Tests.** `tests/protocol/mesh/test_loaded_relays.py`. The planner now divides the 4 km fence ([central-nodes.md](central-nodes.md)), and reports such a region of an earlier plan.

**What gained nothing clear** (4 sites each):

| Attempt | Silent detectors on the 4 km fence at 10% loss, without and with it |
|---|---|
| Charge each backfill request's header to the link's window | 20.9, 22.6 |
| A backlogged relay announces up to 4 more hops, to move routes off it | 22.6, 24.9 |
| Reserve 0.5 s for ACKs after each full frame | 22.6, 22.7 |
