# One noisy long-term comparison ended the excess of a standing source

**Found by** the `standing` campaign, seed 2000017.

**How it showed.** A 3.5 cps source that adds at most 1.3 cps to a detector was an `unverified` item for 11 hours, and then under `clear`.

**Cause.** Any one comparison of 256 s could refute a source by 2 nats, and one is made every 512 s. About 1 in 10 did so over this source.

**Fix.** Three successive dry comparisons must refute it. None did in that seed. In two source-free weeks, 95% or more refuted each of three
false excesses, which would have ended 2 to 6 comparisons later. A once-blind cell also stays blind for at least two comparisons more.

**Test.** `test_a_standing_source_without_an_alarm_is_never_cleared` in `tests/known_issues/test_campaign_seeds.py`.
