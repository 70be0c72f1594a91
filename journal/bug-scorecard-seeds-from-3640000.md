# Nine failing seeds in a scorecard of 932 (open)

**Found by** `campaign scorecard --reference 2287582 --size 100 --first-seed 3640000`. All nine fail at 1d007f2 too.

`simultaneous` 3640076 and 3640100 are in [their own file](bug-absorbed-source-is-undated.md), `moving` 3640049 and `strong` 3640067 with
[the other moving sources](bug-campaign-seeds-of-tracks.md), and `hotspot` 3640013 with [the other fringes](bug-fringe-alarm-while-owner-is-down.md).
None of the attempts below was kept. Their fresh seeds start at 3690000.

## `simultaneous` 3640012: a source of 8.5 cps is only `unverified`

**Cause.** Two sources in the next region lift the detectors on one side of it. After 35 s the likeliest position jumps by 35 m, and the source's
lag behind a departed ship goes from about 3 to 12 nats in one review. That departure is accepted, and absorbs the step. The long-term comparison
later has 53 to 61 nats for the source, but as many for other shapes.

**What failed.** Accepting a wide departure after 90 s instead of 30. The seed passes. But the rule acted in 2 of 250 fresh `simultaneous` runs, and
in none of the 10 with a miss. Of 60 groups of faulty counters beside an arrival, one more alarmed. It also acts without any source, where
its false alarms were not measured.

This seed, 3640076 and 3622004 later list their circle twice, because two tests each make an item. No fix was tried for that.

## `simultaneous` 3640075 and 3640108: a standing source gets a second id

**Cause.** Two sources stand 105 or 128 m apart, and one has no track yet. The other's track is fitted to both peaks, as 3 or more times
either strength, about 50 m or more from each. It later settles on one of them, and the other gets an id.

**What failed.** Refusing, for 90 s, an estimate that moves a located track by over a spacing and doubles its strength. 3640108 passes and 3640075 does not.
The rule acted in none of 120 fresh `simultaneous` runs, of which 3 have a second id, but in 8 of 50 `hotspot` runs, where a first estimate must jump.
Two of those (3690031 and 3690044) got a ghost or duplicate for over 60 s.

## `removal` 3640012: a removed source stays in alarm

**Cause.** A source of 5.2 cps arrives 30 s after a first shower begins, and leaves 313 s later. The fitted field lags the rain, so the source is
estimated at 8.5 cps, and the rising rain then replaces its counts. The odds of its end are -27 nats a minute after it left, which excludes that end for good.
Two hours later the long-term comparison finds only 0.1 to 0.3 of its excess. It ends nothing in rain, and the region's fitted field stays above the dry limit.

**What failed.** Letting that comparison act below half of the excess, at its doubled threshold, once the field is under 10%. It did not end
the incident, but estimated it again, which added a third violation: a `last_s` long after the removal. It was therefore not run on fresh seeds.

The comparison can now end a source in rain that adds less than the source did. This seed still fails: the odds reach 14 nats only after about 90 minutes, when the rain is still too strong. After 30 minutes
they are 4 nats. Without that condition, four sheltered detectors ended a standing source on 3 of 4 sites. The test of the time course never finds this end, even if no earlier exclusion is kept.

**Test.** `tests/known_issues/test_campaign_seeds.py`, expected to fail.
