# A region stayed `undecided`, without a location, after an acceptance

**Found by** earlier work, and by the independent check of the operator's tools, whose split twice never reached `clear`.

**How it showed.** After a source of 60 or 300 cps was accepted, the region was `undecided` with no item for 15 minutes.
The same followed one in four acceptances of 10 cps that came 28 s after the onset.

**Cause.** A target source that arrived with the strong one is within that one's scatter, up to 130 m from 60 cps, and the
acceptance waives 1.5 spacings. After an early acceptance, too few readings precede the first onsets that it does not waive.
The counts never decide either, but an open cell became an item only after 15 minutes.

**Fix.** The onsets that the arrival of an accepted source hides are items as soon as they are due. Beside 60 cps that is
after 27 s, and `clear` follows their acceptance (6 of 6 sites).

**Rejected.** Waiving all that the source hides: that is `clear` over a faint source that nobody has surveyed.

**Tried and undone.** Counting an accepted source, with its noise and drift, as background in the cells' classes. Beside 300 cps, 3 of 3 regions were then
`clear` throughout, with 15% of their area blind. But 4 of 10 target sources that arrived 30 or 50 m from it stayed under `clear`, which is worse.

**Open.** Beside 300 cps the region stays `coverage_lost`, and later onsets near the source stay open too (3 of 3 sites).

**Tests.** `tests/engine/test_accepted_verdict.py`.
