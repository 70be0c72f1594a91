# A faint source that arrives 215 m from a very strong one is not listed

**Now.** [The scene](scene-fit.md) replaced the modules named below, and the tests that were expected to fail pass.

- **Found by:** an independent check of the engine's fixes.
- **Symptom:** 5 cps arrives in the same second as 5,000 cps. `replay` does not list it in 1,000 s, on 2 of 3 seeds. Alone it alarms in 21 s.
- **Cause:** In a traced copy of that site, the strong source adds 17 to 53 cps to the four nearest detectors, and the faint one at most about 4.
  With the least scatter that the fringe's fit allows, 8%, the highest residual levels off at 2 standard deviations, and 3 are needed for a test.
- **Fix:** None. More readings do not reduce a path's fixed scatter. The test's site has none, but a lower limit would alarm on the paths of a real one.
- **Test:** `tests/known_issues/test_faint_beside_strong.py`, an expected failure.
