# A region reported the flank of its neighbor's past source (open)

- **Found by:** `chaos` seeds 8201 to 8203, at af32419.
- **Symptom:** After a backfill, the flank was a source of its own, 89 m from the true one.
- **Cause:** That backfill had no halo readings.
- **State:** Reproduced once, offline. On 12 sites (seeds from 5130000), 20 to 300 cps stood for 100 s, 20 to 90 m beyond a border, and only the region's own readings were backfilled.
  The region listed 4 of them. Three circles held the source. The fourth was 101 m off with a radius of 34 m: it took 61 cps at 83 m beyond the border for a faint source at the border.
  The chaos seeds were not run again.
- **Test:** None.
