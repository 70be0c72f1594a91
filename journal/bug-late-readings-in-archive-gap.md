# Late readings are scored without their context

**Found by** an independent test of the core.

**Symptom.** A node caught up by a snapshot, and was elected before its archive was repaired. Cut-off detectors then delivered readings of that time. None of four sources alarmed,
and the region was `clear`. Some runs had a false alarm of 700 to 965 cps instead.

**Cause.** The engine tests a late reading beside the other detectors' readings, which it asks the archive for. The archive returned nothing for its gap, and the engine counted those
pages as restored and tested.

**Fix.** The scorer holds a late reading whose page may be in a gap, and the engine restores no page from there. Once the page and the 160 s before it are repaired, both are tested.
Until then a leader gives no `clear`. Checkpoints and snapshots carry the held seconds, whose readings are in the log. A late reading after the gap is tested at once, so that it delays
no alarm, and again with its context. Late halo readings are held too, but withhold no `clear`: every snapshot is followed by some.

That alone was safe, but the script still had no alarm after 600 s, because the repair of 424 entries had not finished. So a leader that holds readings also hands over to a follower
that is sending it a missing segment. That follower has tested them already.

| Other option | Verdict |
|---|---|
| Let no replica with a gap lead | It may be the only one that can, and followers test late readings too. |
| Write no checkpoint while readings are held | A restart would replay up to the hours that a repair takes. |
| Test again after the repair, without holding | The false alarm comes from the first test. |

**The other readers of the archive.** A rebuild already stops at a missing segment. The halo is sent from memory. A snapshot's state ends up to 32 s before the snapshot, and the new
replica lacks those readings until the repair. The sender has scored them, and the page is completed before any late reading is tested in it.

**Cost.** One more change of leader. If no follower has the readings' context, such a source alarms only after the repair, which takes minutes. If no replica has the seconds, they are logged as an `evidence_gap` after 4 hours, without `clear` until then.

**Tests.** `test_late_readings_in_a_gap_*` in `tests/region/test_late_context.py`, and the last two tests of `tests/region/test_snapshot_failover.py`.
