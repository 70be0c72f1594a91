# `clear` showed the coverage of the decision that ended it

**Found by** `gammamesh chaos DIR --seed 2000001 --nodes 27 --speed 2`, as "P4 clear after losing coverage".

**Symptom.** After detectors died, a status read `clear` with 0.202 covered, down from 0.442. The `coverage_lost` decision came 0.3 s later.

**Cause.** The leader's health describes its engine, which is ahead of the commit. It reached the desk first, which took it for that of the `clear`.

**Fix.** A leader sends no health while the decision after a `clear` is uncommitted. Other verdicts do not wait, so that a stream
of alarms cannot starve it.

**Cost.** That health arrives one commit later.

**Test.** `test_health_does_not_overtake_*` in `tests/desk/test_link.py`.
