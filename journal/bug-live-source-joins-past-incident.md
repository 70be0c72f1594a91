# A live source took the id of a past visit, and did not sound

**Found by** an independent check of recorded load runs, in 11 of 13 sources.

**How it showed.** A backfill listed a past visit for minutes, and an operator marked it innocent. A source that arrived there 300 s after that visit took over
the incident, which stayed `explained`. Separate visits in one backfill shared an id too.

**Cause.** `is_same_stay` compared only positions. For an incident that was still listed, nothing else looked at the time, and for an ended one the end of its
listing stood in for the departure.

**Fix.** `is_same_source` requires place, time and strength ([the decision](incident-identity.md)). The departure is that of the evidence: the record, the trail
and the track's changes. A logged or reported stay is also not matched with a track whose rise these counts date over 30 s after that stay's last reading.

**A second cause.** With that rule the check's script passed, but its log showed the new incidents merging into the past ones seconds later. When a further part of
the visit arrived, `widen_arrival` took it for the live source's own excess, and moved that source's arrival back by 8 minutes. It no longer does so across counts that
exclude the source. Such a rise is masked, and left to the rerun.

**What failed.** A strength bound in both directions gave a new id to a source that is shielded to 15% where it stands, so that case has no lower bound. A bound on
backfilled estimates left two ids for one past source on a border (4.6 and 21.5 cps), because a rerun has no halo.

**Cost.** A source whose track ended wrongly, and that is found again with a later onset, gets a second id.

**Tests.** `tests/engine/test_replaced_sources.py`.
