# `audit` rejected intact alarms, or could not run

Found by the design review, and independent checks of recovery and of the operator's tools.

## How it showed

Beside a source that had stood for 2.5 h it got a 503. After a passing source, or a change of
`reference_distance_m`, it reported a mismatch. A count that changed by 65,521 passed.

## Cause

It fetched the interval that bounds all batches, recomputed under the present settings and sources, and used
one 16-bit checksum.

## Fix

Each source is audited from its own citation, which has a 32-bit checksum and its strength's model.
A recomputed statistic above the logged one is no longer a mismatch: the engine widens its variances for what it has
seen nearby, so its own can be far lower, and more evidence refutes no alarm.

## Open, and not attempted

`audit` still misses a forger who rewrites every copy and the decision. No expected failure shows that.

## Test

`tests/desk/test_audit_sources.py`, `test_a_count_that_has_changed_by_any_amount_fails_the_audit`.
`test_a_statistic_below_the_recomputed_one_is_no_mismatch` in `tests/desk/test_audit.py`.

## Among six sources (0.5.0)

The independent check of the promises audited 8 alarms of a working port, and one true alarm was disputed: "the location differs by 105.6 m".
The logged models of the five other sources left deficits of up to 3.5 standard deviations at a third of the detectors, so the
audit's fit of the faint sixth source moved to where the deficits were smallest.

A source only adds counts, so deficits measure the error of the subtraction. Beside a moving source, the variances are now multiplied by the mean square
of the negative z-scores. That fit's radius grew from 94 to 236 m, and the other five's by at most 2 m. The tests of wrong estimates beside a moving source still fail the audit.

Overstating one logged neighbor by up to 5 times did not reproduce it on a synthetic site, so the test uses the recording:
`test_the_subtraction_error_of_five_other_sources_refutes_no_true_location`.
