# A once-blind cell counted as verified

**Found by** the `false-clear` campaign, seeds 2000137 and 2000932.

**Cause.** An onset in a blind cell left the history without a record. Hours later the cell was classed as slow, under a standing `clear`.

**Fix.** The state flags such cells. They stay blind, in the map and the fractions, until the long-term comparison is against a source there.

**Cost.** More area is reported as blind after rain; how much was not measured. The verdict does not depend on the flags.

**Test.** `tests/known_issues/test_campaign_seeds.py`.
