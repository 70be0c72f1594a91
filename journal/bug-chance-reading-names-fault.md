# One chance reading named a healthy detector faulty

Found by the independent check of the console.

## How it showed

In a demo of 2,000 healthy detectors, one or two reported "the counts of a stall" for 37 minutes or more.

## Cause

The threshold that masks a single reading, 4 standard deviations after a lost second, also named the fault. Masking
one reading costs nothing; a name sends a technician.

## Fix

Single readings are named once their Poisson evidence together reaches 22 nats, as stuck runs already needed. At 30 cps
that is a stall of 2 s, or two of 1 s. They are masked as before.

## Test

`test_a_doubled_reading_after_a_lost_second_is_named_only_if_it_recurs`.
