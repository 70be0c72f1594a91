# A wrong first estimate was never corrected

**Found by** the independent check of the engine, in `false-clear` 2000137.

**How it showed.** After an outage in rain, a 3.5 cps source was listed with 64 to 103 cps, 45 m off, for 345 s.

**Cause.** A new fit replaced an estimate only with a higher statistic, which an overestimate has too. After 45 s it also had to
agree with the old one, and after 120 readings none was made, although late readings still revise the background.

**Fix.** A fit on more readings replaces an estimate that it refutes: by 10 nats, or by lying outside both radii. Fits go on
for 30 minutes, at most 240 s apart. A final estimate also needs the higher statistic, so that rain does not displace a dry one.

**What failed.** The 10 nats alone: they did not refute 23 cps at 33 m from a fit with a radius of 4 m.

**Cost.** About 8 more fits for each source. The seed's estimate is right from 174 s after its alarm on, and wrong until then.

**Test.** `test_an_estimate_from_a_part_of_a_backlog_is_corrected` in `tests/evaluation/composed/test_recorded_seeds.py`.
