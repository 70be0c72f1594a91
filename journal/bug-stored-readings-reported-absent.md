# Stored readings were reported absent, left out of `export`, or never delivered

Found by the independent check of the core, the independent check of the operator's tools and the design
review.

## How it showed

One changed byte on a follower made `/readings` answer 200 with 1,000 readings absent. `export` omitted what
only an older backup held. A detector whose counter had stopped never delivered its buffer after a cut of 12
minutes.

## Cause

Completeness was decided before the page was read. An expired range counted as no gap. The gateway dropped the
one old reading that announced the buffer.

## Fix

A reading is absent only if no copy has it: a damaged or expired copy sends the reader to the others. A
detector's buffer is announced however old it is.

## Test

`test_one_copy_does_not_hide_the_readings_of_another`,
`test_an_older_copy_supplies_what_the_newest_has_expired`,
`test_a_buffer_is_delivered_long_after_its_counter_has_stopped`.
