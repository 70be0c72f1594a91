# A source that left beside a strong one stayed in alarm

**Found by** an independent check of the core: 20 cps left a position 90 m from 5,000 cps, and stayed listed on 5 of 12 seeds.

**Cause.** The strong source makes the faint one's share uncertain, so a weakening led an end by 3 to 5 nats. No fit found a remnant, and a new
change absorbed the drop.

**Fix.** In dry weather, a certain drop without a locatable remnant is an end, with a suspicion at its position, unless the weakening leads by
`CHANGE_ODDS`. All 12 seeds now end within 220 s. Rain keeps the earlier rule, and was not measured.

**Test.** `test_a_source_that_left_beside_a_strong_one_ends`.
