# Count plots took every connection of the console

Found by an independent check of the clients.

## How it showed

The operator opened six incidents of a region that was cut off. The console said "No connection", and an alarm elsewhere
sounded 17 s late.

## Cause

Each plot's request waited about 24 s for the radio, and a browser has six connections to a host.

## Fix

`ResourceCache` loads three documents at a time. If a fourth is needed, it aborts those that no view shows any more.

## Test

`test_plots_that_wait_for_a_region_leave_the_overview_a_connection` in `tests/desk/console/test_outages.py`.
