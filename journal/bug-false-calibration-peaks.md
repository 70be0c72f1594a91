# A false peak in the calibration keeps a region `undecided` (open)

**Found by** the `false-alarm` campaign, seeds 2000005, 2000012 and 2000019.

**How it showed.** One of four regions listed an `unverified` circle for the whole week, so a quarter of the dry time was not `clear`.

**Cause.** The learned levels have a source's shape by chance. They favor one by 2.1, 3.0 and 2.9 nats, and the threshold is 2.
In the first seed, three detectors within 22 m read 45 to 48 cps, and the ring at 50 to 70 m reads 24 to 40.

**Why it stays.** No counts precede the calibration, so that Bayes factor is the figure of an oracle that has the levels and knows how detectors are sited.
A threshold of 4 nats would pass these seeds, but found 73% instead of 87% of real 35 cps sources (`calibration-peaks.md`), and left the others under `clear`.
None of 240 fresh regions had a peak. Of 89 later sites, at least 3600425 and 3601011 have an item from their start, probably for this cause: 26 and 52% of their dry time is not `clear`.
An operator ends the item with a survey and an acceptance.

**Tests.** Those seeds in `tests/known_issues/test_campaign_seeds.py`, expected to fail.
