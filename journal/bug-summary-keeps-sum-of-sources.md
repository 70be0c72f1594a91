# `replay` gave one of two sources the strength of both

**Found by** an independent tester of [the summary's strength](bug-summary-understates-strength.md).

**How it showed.** Two sources of 2,000 cps arrived together, 100 m apart. The decisions were right after 12 s, but the summary gave
3,511 to 3,954 cps for the first, on 4 of 4 seeds, and also listed the second.

**Cause.** The summary kept the estimate with the highest lower bound, which was the first fit, of one source to both.

**Fix.** That estimate is dropped when the region lists a further source whose onset precedes its end, with 15% of its strength or more.
Without that share, which is not tuned, a faint distant source discarded a true peak, as a further tester showed. The distance is not tested,
so a source that has weakened by then beside a similar one is given its later strength.

**Test.** `test_each_of_two_sources_has_its_own_strength` in `tests/report/test_logged_strengths.py`.
