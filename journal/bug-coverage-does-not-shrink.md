# Coverage did not shrink after detectors died (open)

- **Found by:** `gammamesh chaos DIR --seed 3700022 --nodes 27 --speed 2`, at 56cb0cb, once.
- **Symptom:** The checker's rule "P4 coverage does not shrink" failed for region 8, which read `clear` 37 s after 30% of its detectors died.
- **Cause, fix and test:** Not traced, not repeated, and no test.
