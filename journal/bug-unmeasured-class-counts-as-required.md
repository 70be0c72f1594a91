# A class that was never measured counted as the required one

Found by independent tests of the clients and of the console, and by a review.

## How it showed

Under a known source that requires `medical`, Cs-137 stayed quiet in four ways: a visit of 25 s while the first desk was down; an exchange after that desk had died;
an outage of 75 s after the alarm; and an exchange after the final class, which was then shown as "Tc-99m (100%)" without an age.

## Causes

- The known source sounded only on a record that excluded its class. No record meant no alarm.
- Only open incidents were measured, and a quiet visit closes itself.
- The second desk waited 45 s plus six times the last record's span, even when its peer did not answer.
- Queries that had no link counted against their spectrometers, and `no_spectra` was then final.
- Nothing was measured after the first 15 minutes.

## Fix

`required_class.py` gives each visit a deadline; `required-class-deadline.md` has the options. The identifier also measures closed visits, takes over once the peer's requests fail, sends nothing
while no replica answers, and retries silent spectrometers until they have dropped the seconds. It renews a measurement with the stored backgrounds, since a spectrometer
keeps only two hours, and starts one when a parked source drives off. The 0.2% rule now holds for every unknown but `no_excess`. Every view dates the class.

## What failed

- Retrying the silent spectrometers only once none was left: after an outage of 700 s behind the replicas, the desk had reached the second-best four, and the class was unknown.
  The first answer now gives each silent one another attempt.
- I first meant to exempt a release's old visits by their sequences. A desk that is upgraded with an empty database holds none, and would have reopened them all. The record's time decides.
- An independent test of the fix found a rise that kept its class: the deadline knew a change only from a `measuring` record, which no desk stores once the spectra have expired. It now reads the histories too.
- The same test had a harmless visit of 15 s sound while the first desk lacked only its radio, since the takeover's 45 s outlast the visit's 30 s. Both desks now measure such a visit. It also saw that each edit restarted the timeout.
- A visit that showed its class just after its end had `signal_lost` as its last webhook's state, since closing sends none. That webhook now waits for the outcome.

## Cost

A source that stays takes about 1 B/s and up to four records in 15 minutes. Desks that cannot reach each other both ask, which is up to 26 B/s. An exchange at equal strength
is found at the next look, which can be 6 minutes later; one in the last 13% of a measurement, just before the source leaves, is not asked for.

## Test

`tests/desk/test_required_class.py`, on a virtual clock. Each cause, put back alone, fails its test.
