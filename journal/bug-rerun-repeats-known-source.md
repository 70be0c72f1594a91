# A rerun listed or subtracted a known source again

**Found by** independent tests of the engine and of the core.

| How it showed | Cause | Fix |
|---|---|---|
| An outage ended while a source walked through. It got a `past_source` duplicate, and then a ghost for up to 19 minutes. | The rerun had listed the first part of the walk, and kept matching that incident when it reached the seconds that the live track subtracts. | A timely incident that fits for 8 s comes first. The rerun's own merges into it, and its changes are withdrawn. |
| Each election of one replica repeated a closed `past_source` alarm. | That follower's rerun found the stay after the log had ended it, and kept it as an unnamed suspect. As the leader it continued the ended id. | An ended track that shows only the stay of an ended incident joins it without a listing. A rerun's source that began as a detached track is matched by its trail. |
| A source that had just left was listed for one second, so two regions never merged their ids. | Only a source whose readings were over 30 s old stayed listed for 12 s. | So does any that had left when it was found. |

The first part of the walk was then still listed as a past source until the backfill reached the rest, for 102 s in 1 of 4 live runs. The rerun runs on through the
seconds that have not arrived, loses the source there, and calls it complete. Such a source now waits while a listed passage of about its strength could have come from it through
untested seconds. **Cost.** A second source that fits all of that alarms when the backfill has filled those seconds, or after 3 minutes.

**Still open.** A source that crosses several regions within an outage gets an id in each that sees no second of another's listing (`tests/engine/test_outage_schedules.py`). That is a further alarm, and no miss.

**Tests.** `tests/engine/test_repeated_past_sources.py`, and `false-clear` seed 2001136 for the third row.
