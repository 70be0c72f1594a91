# A console ignored all news of an incident while its desk lagged

Found by an independent check of the clients. The release has it too.

## How it showed

A desk lost one routine update, and restarted while it could not reach that region. The other desk revoked the known source and
recorded a threat. The first console stayed silent, counted no unwatched region, and kept an evidence age of 4 s for 140 s.

## Cause

So as not to go back in time, the console kept its whole copy of the region and its incidents.

## Fix

It keeps the estimate, and takes the responses, `is_unwatched` and the evidence age from the desk. The desk cannot make the
incident quieter than it was when the lag began, since it may lack the decision that made it sound.
A new threat always shows.

An independent check showed that the first version also took the desk's banner, with its older estimate, when no response had
changed. Now the banner has the desk's wording only after a new response.

## Test

The `test_a_lagging_desk_*` tests in `tests/desk/console/test_outages.py`.
