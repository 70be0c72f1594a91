# Limits in the manual that break a promise

**Found by** an independent comparison of the manual with the promises. Each was a documented limit, with no test and no known issue.

| How it shows | Cause |
|---|---|
| Two sources of 2,000 cps that arrive together 100 m apart are one incident on 8 of 8 sites. On 5 it is over 25 m from both. | One source is fitted to their sum ([pairs.md](pairs.md)). [Fixed](bug-strong-sources-fitted-as-one.md). |
| Two of the target strength have no alarm in 15 minutes on 1 of those sites. The region is `undecided`, at one of them. | After 40 s a ship's departure leads the pair by 5 nats, and it is then accepted. On 60 fresh sites (seeds from 3620000, 70 to 130 m apart), 58 list both, and 2 list one and have an item at the other. |
| An oscillator that gains 20% puts a node over 2 s off. | Its drift is corrected only at each sample. [Fixed](bug-drifting-leader-clock.md), apart from the first 20 s of a sudden change. |
| Replayed HELLO frames of 20 earlier sessions keep a link from a new one. | Only 16 nonces waited for an answer. [Fixed](bug-replayed-hello-blocks-session.md). |

**The faint pair** is now added by [the scene](scene-fit.md), whose mixtures replace the ship.

**Test.** `test_two_faint_sources_that_pass_for_a_ship_at_first_are_listed`.
