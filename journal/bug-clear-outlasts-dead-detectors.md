# `clear` outlasted dead detectors

- **Found by:** `gammamesh chaos DIR --seed 3700022 --nodes 27 --speed 2`, at 56cb0cb. Region 8 read `clear` with
  unreduced coverage 37 s after 30% of its detectors died.
- **Cause:** A detector is silent after 18 s, but the cells were classed only at the end of each 32 s page. So `clear`
  lasted 18 to 49 s, by the phase of the failure. The fault run needed an unlucky phase, which made it look like a race.
- **Fix:** While a region excludes a source, the engine schedules a review for the second in which a live detector reaches
  its timeout (`CellClasses.find_timeout_s`), and classes the cells there. Such a review can only withdraw the exclusion.
  It returns at the end of a page, where the onsets are tested.
- **Result:** `clear` ends in the 18th silent second in 21 of 21 cases (7 phases; a patch of 30%, a scattered 40%, and half).
- **Stalled counters:** The first fix missed detectors that die but keep reporting. With 30% reading 0 or frozen, `clear` still lasted 15 to 43 s
  (16 cases), because counters are quarantined at a page's end. A counter of 2 cps or more that repeats one count for 18 s now times out too, unless it
  seldom changed before, as one that reports once a minute. `clear` ends within 18 s in 14 of 14 cases.
- **Test:** `tests/engine/test_silent_detectors.py`.

Options that were not built:

| Option | Why not |
|---|---|
| Class the cells at every review | A quiet region has no review between two page ends, so nothing would change. |
| Count the silent detectors at the desk, as for `detectors_silent` | Lost coverage depends on which detectors are silent. Only the engine has the cells. |
| Also time out the halo's detectors | Their readings come in blocks of 10 s, so a late block would cost a review. The planned area does not depend on them. |
