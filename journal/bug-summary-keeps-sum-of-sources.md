# `replay` gave one of two sources the strength of both

**Found by** an independent check of [the summary's strength](bug-summary-understates-strength.md).

**How it showed.** Two sources of 2,000 cps arrived together, 100 m apart. The decisions were right after 12 s, but the summary gave
3,511 to 3,954 cps for the first, on 4 of 4 seeds, and also listed the second.

**Cause.** The summary kept the estimate with the highest lower bound, which was the first fit, of one source to both.

**Fix.** That estimate is dropped when the region lists a further source whose onset precedes its end, if it has held until then, and
the strengths of the parts add up to it. Of 100 pairs 75 to 140 m apart, 4 are still over 30% too high, against 30.

**What failed.** The onset alone let a faint distant source discard a true peak, as a further check showed. A minimum share of 15% still let a
similar one do so. Testing the distance, by the overlap of the two responses or by the change of position, left 21 and 8 of those pairs too high.

**Test.** The last three tests in `tests/report/test_logged_strengths.py`.
