# A serial counter that jumped into saturation sent nothing

Found by the independent check of files.

## How it showed

0 of 100 readings of a Geiger counter at a true 20,000 cps were archived.

## Cause

Dead time makes counts smooth, and smooth lines after a jump or a start were taken for a moving average.

## Fix

Saturated counts scatter about their mean, and an average about the value before it. A likelihood ratio of the
two decides at 12 nats. In 1,000 runs the held lines were sent after 38 s at the median and 84 s at most; none
of 1,500 streams of cpm was sent.

## What failed or was rejected

Comparing with the earlier rate fails for a counter that starts saturated, and for one that saturates near 60
times its background. A fixed ratio at 32 lines sent one of 20 cpm streams, and 6 nats sent 3 of 1,500.

## Test

`tests/runtime/test_stream_formats.py`: `test_a_saturating_counter_is_sent`.
