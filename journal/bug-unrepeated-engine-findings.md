# Wrong engine answers that were seen once (open)

- **Found by:** the independent check of the engine, as leads (b), (d) and (e), and the check of files, as its first lead.
- **Symptom:**
  - (b) 23 s after a pair of sources left, an alarm of 51 cps opened 97 m away. It did not repeat in 66 pairs. That finding's other half, 3.5 cps
    reported as 57 cps and 134 m off, looks like [a fixed bug](bug-located-source-replaced.md).
  - (d) A faulty detector gave a moving alarm, which then stood beside it for 10 minutes. 324 single detectors that stepped up gave no alarm.
  - (e) In rain, an incident ended and reopened three times with one frozen estimate. It did not repeat in 96 standing sources or 32 removals.
  - A source of 10 cps was listed at 5.2 cps (3.5 to 7.7) for 14 minutes, in a shower, with 2 s rows and 30% of the loggers' clocks 120 s ahead.
- **Cause:** Not isolated.
- **State:** Open, and not attempted.
- **Test:** None: no script repeats them.
