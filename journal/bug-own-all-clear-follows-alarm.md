# A lagging desk's own all-clear followed its peer's alarm

**Found by** an independent check of the clients.

**How it showed.** Desk 0 lost its radio, the source tripled, and desk 1 escalated. An operator at desk 0 recorded Innocent.
The receiver refused that notice once, so its retry, an AllClear, was the last.

**Cause.** An own all-clear was exempt from the hold for 5 minutes, even if the peer had reported newer decisions.

**Fix.** Such a report ends the exemption, if it is about the incident's regions. The first version compared all regions, and an
independent check had an unrelated one hold an all-clear. The peer has the record, and sends the all-clear if it still covers the source.

**Cost.** If the region is down for both desks, and this one is behind, neither sends it until the region returns.

**Limit.** There is no report between cut-off desks (bug-stale-peer-report-releases-all-clear.md). A neighbor's takeover is not seen.

**Test.** `test_a_new_own_all_clear_waits_while_a_peer_is_ahead` in `tests/desk/test_held_notifications.py`.
