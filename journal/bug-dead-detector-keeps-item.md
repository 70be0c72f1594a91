# A removed source's circle stayed `unverified` for days

**Found by** the independent check of count files, in a week of logs.

**How it showed.** A 5 cps source left on day 4, and its circle withheld `clear` for the remaining 87 hours. On plain sites that happened
after 5 of 24 removals beside a dead detector.

**Cause.** The removal began an excess by chance. An excess could end only while the detector nearest to it was read, and that one was dead.

**Fix.** Without that detector, the others end the excess once they exclude half of the target by 6.9 nats.

**The same week** also missed a source of 15 cps, and named its nearest detector `bursting`. At 2450122 the script passes: all five
sources alarm. Which change fixed the miss was not isolated, and no test repeats that week.

**Test.** `test_a_source_that_left_a_dead_detector_leaves_no_lasting_item` in `tests/engine/test_return_to_clear.py`.
