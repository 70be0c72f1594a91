# The replay report's shares and positions misled

Found by an independent tester of the console.

## How it showed

An alarm that stood for 72% of a run was "3.6% alarm". A run that was two thirds outage was "95.5% alarm". The
blind share was in a collapsed table, a suspect that stood 7 minutes was not named, and an alarm's time was
paired with a position 750 m on.

## Cause

The shares were unlabelled means over regions, and the last decision stood through an outage. Only incidents
were collected, and only their last estimate was shown.

## Fix

The shares are the site's, by its most severe state, with outages as unwatched. The blind share, lasting
suspicions and both ends of a path are in the summary and on the page.

## Test

The last three tests of `tests/report/test_summary.py`.
