# After a split, an incident named the wrong place

- **Found by:** an independent check of the operator's tools.
- **Symptom:** "Berth 2, 16 m W of detector d2-2" became "Berth 4, 85 m W of detector d4-2".
- **Cause:** Only the detectors of the incident's region were searched, and it had given those away.
- **Fix:** For a position outside that region's bounds, those of the region at the position are searched.
- **Cost:** Such a position is compared with every region's bounds, once.
- **Test:** `tests/desk/test_incidents.py`, `test_an_incident_beyond_its_regions_detectors_names_the_nearest_one`, and
  `tests/desk/test_place_after_split.py`.
