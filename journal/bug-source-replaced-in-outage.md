# A source that replaced another during an outage kept its id and its response

**Found by** an independent check of recorded load runs, in 5 of 14 sources.

**How it showed.** An innocent source left during an outage, and another arrived there 70 s later. The archive had the pause, but there was no `signal_lost` and no alarm.

**Cause.** Only a rise started a rerun, and a rerun left a source that still stood to the live tests. Those look for a lasting end.

**Fix.** A late page that may lack a standing source starts a rerun. If the rerun ends that source and the region's own counts show its absence too (10 nats), the
incident ends there (`engine/tracking/pauses.py`). If later counts show a source, a copy of the track continues under a new incident, which no acceptance covers.

**What failed.**

- Waiting for one rerun to show both the departure and the arrival. A backfill comes in parts, so a later rerun often starts within the pause. 8 of the 30 test cases still failed.
- Giving the successor the old estimate. The pause had diluted it from 21 to 10 cps, and the rest became a second incident.
- Fitting it anew but keeping the scene's component, which had fitted both stays as one source of 14 cps and a ghost. The scene now seeds that place again.

**Cost.** Up to five means for each standing source and late page. The new incident's onset can be late by the part of the gap that had not arrived yet.

**Not covered.** A pause that timely readings would not show either. A neighbor does not end an incident that it does not list.

**Tests.** `tests/engine/test_replaced_sources.py`, also with an acceptance and with a change of leader.
