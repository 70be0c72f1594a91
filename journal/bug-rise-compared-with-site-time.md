# After a clock correction, a known source hid a further one

**Found by** a review of the desk's code. Shown with scripted decisions.

**How it showed.** With a `time_correction_s` of 85, a rise 85 s before another incident's onset counted as that incident, so three sources
were quiet under a `source_count` of 2. One arrival counted twice, and a known source sounded for its own arrival. Between regions with
different corrections, one rise sounded twice, or a later one left an all-clear standing. After a step back during an incident, a rise to
three times the strength was quiet, and so was a second source once it had left.

**Cause.** `Source.risen_s` is log time, and the desk compared it with site times and with other regions' log times. The count also took
site time for the order of a region's estimates.

**Fix.** A sighting converts each new rise to site time once, so every comparison has one time base. It keeps the rise after its previous
rise and estimate, since site time can step back. The count orders estimates by sequence, and a visit starts no later than a backdated estimate.
The desk's other uses of log time, in the audit and the link, already convert it.

**What failed.** After a step back, rises at two sources got nearly the same date and counted as one arrival, as an independent check showed
on a cluster. The count now dates a rise no later than its estimate.

**Rejected.** Subtracting the sighting's newest correction in the count: that misdates the rises from before it.

**Cost.** No stored field is added. An estimate's `risen_s` differs only under a correction, and release 2287582 did not store it.

Cases with two regions are in [their own entry](bug-step-back-hides-other-region.md).

**Tests.** `tests/desk/test_corrected_rises.py`.
