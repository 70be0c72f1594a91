# Cleaning drops some true rows and keeps some corrupt ones (open)

- **Found by:** the project's own trials, and an independent check of the clients' record.
- **Symptom:** A source that passes one detector within one row is dropped as corrupt. 10 of 300 corrupt rows in rising rain are kept. The original of copied
  counters is mostly masked too. A cycle from before a restart is found only in its second pass. The check saw 1 healthy detector of 20,000 named
  `moving_average` from the calibration on, and two named `overloaded` beside a source of 20,000 cps. At 2450122, [a week of logs](bug-dead-detector-keeps-item.md)
  still names a healthy detector 12 m from a source of 10 cps as a running total.
- **Cause:** See [count-import.md](count-import.md), [counter-groups.md](counter-groups.md) and [copied-readings.md](copied-readings.md). The check's cases were not traced.
- **State:** Open. The running total was not reproduced: no healthy detector beside a source was named in 60 imported logs, or in 10,000 hours of rows of 1 to 60 s with 2 to 6 times the background.
  A detector beside a pulsed source is no longer listed as `bursting` once that source has alarmed. The other cases were not rerun.
- **Test:** None.
