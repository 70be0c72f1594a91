# A revocation opened a second incident at a border

**Found** from a brief second id at a revocation.

**How it showed.** After all nodes had restarted, the revocation of a border source listed it under two ids at 23 of 24 sites.

**Cause.** The neighbor had found the source again without its id, so only the acceptance kept it from alarming.

**Fix.** At a revocation, such a track takes the acceptance's id. If the circle lies outside, the neighbor leaves it to the owner.
All 24 sites (seeds from 3402000) then list only the accepted id.

**Test.** `test_a_revocation_after_the_restart_reopens_only_the_same_id`.
