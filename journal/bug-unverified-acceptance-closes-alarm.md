# Accepting an unverified circle closed an alarm in it

**Found by** the independent checks of the clients and of the console.

**How it showed.** With no fault, a source of up to 2,100 cps alarmed inside an Unverified card's circle.
Accepting the card closed that alarm in 2 s, with no record on it, and sent AllClear.

**Cause.** The acceptances of an item and of an incident were the same message, which ended every
incident in its circle. The desk took an ending without a revision to cover everything.

**Fix.** An item's acceptance names no incident, so it only waives onsets. The desk also answers 409
while an incident that touches the circle needs attention. The 409 alone would not do: a desk that is
cut off does not know of the alarm.

**Cost.** If the excess behind an item later alarms, the operator has to accept that incident too.

**Tests.** `test_the_acceptance_of_an_unverified_circle_ends_no_incident` (engine) and
`test_an_unverified_item_waits_for_a_response_to_the_alarm_in_it` (desk).
