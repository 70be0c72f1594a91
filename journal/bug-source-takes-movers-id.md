# A source took the id of a moving one

**Found by** earlier checks; both were reproduced (seeds from 3574000).

| How it showed | Cause | Fix | Before | After |
|---|---|---|---|---|
| A source drives off the site. Another appears within 100 s, 120 to 270 m beside its road, under its id. | The reach of a lost source was a disc of up to 10 spacings. | A standing track that is too strong to have passed unseen must lie near the course. | 12 of 20 | 0 |
| Two sources on parallel roads in one outage share an id. | `is_one_passage` allows an error of half the extrapolated distance. | Tracks that were followed apart in the same seconds are two passages. | Seed 3574008 | Two ids |

**Cost.** A strong source that turns while it is shielded or unobserved, and then parks, gets a new id.

**Tests.** `tests/engine/test_separate_identities.py`.
