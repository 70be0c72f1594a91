# The review of a backfill blocked a replica for longer than the election timeout

**Found by** an independent check of the core: a region lost its quorum again and again in a backfill with nine sources.
A simulated cluster with the same 300 s cut showed calls of up to 3.9 s on a follower, where the timeout is 3 s.

**Cause.** A review took up to 11 pages whatever they held, and took them again at each late reading. A page with a source
needs up to 20 fits of 30 ms, and a follower does ten seconds' reviews in one call.

**Fix.** `LateReview` spends 8 fits a second on a leader and 2 on a follower, and defers the rest of a batch. Deferred pages
stay late pages, so they withhold `clear` and survive a restart. A page that shows nothing is not counted.

**What failed.** With the deferral alone, the sources of untested pages passed for a move of an earlier past source, and two of
six were misplaced. A past source is now not reviewed while tests are deferred.

**Cost.** The same sources alarmed in 32 paired runs, on average 0.1 s later in a gradual backfill and 1.3 s later if
all of it came at once. One page is never split, so a call can still exceed its share by that page.

**Test.** `tests/engine/test_late_review.py`.

[Reruns](late-reruns.md) have since replaced this fix, and its test cases pass.
