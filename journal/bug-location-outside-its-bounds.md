# Some locations are over 25 m off, or outside their 95% circle (open)

- **Found by:** `gammamesh evaluate dry` and `irss`, and an independent check of the console.
- **Symptom:** 1.2% of alarms on `grid` and 2.8% on `harbor` were over 25 m off. The outdoor IRSS runs were within 15 m for 25 to 59% of the time.
  The replay's 95% circle missed the truth in 4 of 31 `source` replays with 100 detectors: by 18 m against 5.5 m (seed 4, 5,400 s), and 32 m against
  9.3 m (seed 13, 2,700 s). A source that passes within one 60 s row is one vague position.
- **Cause:** In seed 4 two detectors show the source, and its mirror image across their line fits better, by 2 to 5 nats. Its shielding and one low
  detector favor that side. The circle holds both modes while the weaker one has 5% of the posterior ([the scene](scene-fit.md)), which it loses in the end.
- **State:** [Wrong first estimates](bug-wrong-estimate-becomes-final.md) are now corrected, which was not aimed at these cases.
  At 2450122, seed 4 is unchanged. Seed 13 is corrected after 272 s, to 5.8 m against 8.0 m.
  The scene's grid now counts the source's shielding as scatter, and seed 4 ends 12 m off with a radius of 13 m. The rates above were not measured again.
- **Test:** Seed 4 is in `tests/engine/test_mirror_image.py`.
