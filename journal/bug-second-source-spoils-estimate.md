# A second source replaced the first one's estimate with one up to 7 times too low

**Found by** an independent check of the tools, in 8 of 100 pairs. The fix of [a wrong first estimate](bug-wrong-estimate-becomes-final.md) caused it.

**How it showed.** 27 cps were listed correctly. 200 cps arrived 94 m away 70 s later, and the first became 3.7 cps, 16 m off, for 10 minutes.

**Cause.** Any displaced fit on more readings refuted an estimate. A mean across the other source's arrival has more readings, but almost no
information, since that source's whole excess is in its variance.

**Fix.** Readings refute an estimate only if no other source came or went during them, and if they are not all after a past source was last seen.

**Test.** `test_a_second_source_does_not_spoil_the_estimate_of_the_first` in `tests/engine/test_kept_estimates.py`; seed 5 fails without the fix.
