# A decayed source stayed in alarm

**Found by** the `gradual` campaign, seed 3130010.

**How it showed.** A source decayed from 91 cps to 0 in 9 hours, and was still listed at 3.7 cps 30 minutes later.

**Cause.** The change test had taken a part of the decay for an obstruction. The long-term comparison gives a standing obstruction a wide
variance, so counts at the long-term rates were only 5 nats against the source, of the 10 that end it.

**Fix.** An obstruction that arrived over a source becomes a disturbance once dry counts show neither, and refute their sum by 10 nats.
A stack that cancels a source has a sum near 0, so it stays.

In the fresh seed 3410009 the change test also stayed pending, which kept the source out of the comparison. This rule now applies then too.

Seed 3130010 failed again once suspects beside an alarm had shifted the times of its reviews. A refit had dated the track after two of the obstructions, so their variance
stayed, and the counts were only 4 nats against the source. An obstruction now counts from the earliest start of the source's change.

**Test.** Both seeds in `tests/known_issues/test_campaign_seeds.py`.
