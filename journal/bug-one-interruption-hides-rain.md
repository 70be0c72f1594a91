# One interrupted region hid a shower over nineteen

**Found by** an independent test of the console (UI9).

**How it showed.** The banner read "interruption" in 475 of 480 samples of a shower.

**Cause.** Undecided regions were listed in a fixed order of causes. Healthy regions also reported `outage` far too often, which is another bug.

**Fix.** A possible source still comes first, and unwatched regions precede all of these. The other causes are ordered by their number of regions.

**Test.** `test_the_widest_cause_heads_the_undecided_regions_after_a_possible_source`.
