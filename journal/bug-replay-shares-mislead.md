# The replay report's shares and positions misled

Found by an independent check of the console.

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

`test_shares_are_the_sites_and_an_outage_is_unwatched` and the two tests after it, in `tests/replay/test_summary.py`.

## Half of a site dead read "0% unwatched"

The fix above called only an outage of the whole site unwatched, whereas a desk judges each region. With the eastern 200 of 400
detectors dead for 470 of 600 s, and the source among them, the report said 0%. It now says 78.3%, and names both regions.

| Option | Result |
|---|---|
| Feed the health samples to the desk's `OutageTracker` | They come every 32 to 512 s, so a long replay would miss an outage of 8 minutes. It also needs a made-up quorum status. |
| Sample the health every second | Exact, but the engine could no longer skip quiet seconds. Not tried. |
| Find silence in the counts, and call the desk's `is_half_unused` with its timeouts whenever the unused set changes | Exact to the second. Chosen. Only quarantines still come from the samples. |

The desk can call a region unwatched only 38 s after its detectors die. A report knows better, so it counts from their death; a
period that is too short for the desk is still left out. With "the first state that applies", one dead region would have hidden
every alarm's share, so those two may overlap.

My first version also trusted a sample's silent detectors. The engine lists them for up to 32 s after their return, so a sample in that
time prolonged the period until the next one, 512 s later in a long replay. They now count only if their counts were changing.

The raw counts ended in a false spike, because their last bin could hold a single second. Bins now end with the last second, and one
with under half of its readings is left blank, which also removes the same spike beside a gap.

Tests: `tests/replay/test_summary.py` from `test_a_region_is_unwatched_by_the_desks_rule` on, and `tests/replay/test_figures.py`.
