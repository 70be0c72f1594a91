# A registration outlasted a threat, or a stricter registration

Found by an independent check of the console.

## How it showed

Register as known on one desk and Threat on the other gave no conflict, and the returning threat was a silent
known source. Of two registrations made in a cut, the looser kept a grown source silent.

## Cause

Conflicts were sought only within one known source, and among dispositions.

## Fix

The desk revokes a registration for an incident that is a threat, and the looser of two whose authors did not
see each other's. The revocation names the standing record, so the author is told. A revision now lists the
known sources that it shows.

## Test

`tests/desk/test_known_source_order.py`: `test_a_registration_yields_to_the_record_that_sounds`.
