# A strong source got a second id after another arrived

**Found** in a control sweep (1 of 18 sites). 1d007f2 has it too.

**How it showed.** 88 cps arrived 160 m from 338 cps, 250 s after them. A third incident then opened beside the first source, moved onto it, and stayed.

**Cause.** The search for companions of the first step fitted the fringe of the later source, which lifted the median detector more.
The first source's own detectors were then a peak.

**Fix.** A track that arrived over a minute after a step is its cause only if there is no other.

**Test.** `test_a_later_source_is_not_fitted_as_the_cause_of_an_earlier_step`.
