# A detector beside a standing source was quarantined as a running total

Found in the output of a week of logs.

## How it showed

In 2 of about 70 hours beside sources of 5 to 300 cps, a healthy detector was named and quarantined.

## Cause

A detector at about twice its level crosses the floor of high segments all the time. Five chance rises pass for a
total, and every later segment within two rows inherited that code untested, as a total after its reset does.

## Fix

A segment inherits the code of a total only if three quarters of its steps rise.

## Test

`test_chance_rises_beside_a_standing_source_are_no_running_total`.
