# An outdated all-clear followed the peer's escalated alarm

- **Found by:** an independent check of the clients.
- **Symptom:** A border source merged into the id of a region that one desk could not reach. At its peer it was Innocent, then grew and escalated.
  The first desk copied the record and sent AllClear, which stayed the receiver's last notice.
- **Cause:** An all-clear waited only for the regions of this desk's own sightings.
- **Fix:** It also waits for the region in the survivor's id, and for those in each record's revision. For an ended incident it waits
  while a peer is ahead in a neighboring region, which may have taken the source over.
- **Cost:** Such an all-clear leaves this desk only once it has those decisions. The peer sends its own copy.
- **Test:** `test_a_peers_all_clear_waits_for_a_region_*` and `test_an_all_clear_waits_while_a_peer_*` in `tests/desk/test_held_notifications.py`.
