# Healthy loggers lost rows, and were listed as silent

Found by the independent tester of files.

## How it showed

In 12 h of Poisson rows of 10 s, 16 of 100 detectors lost runs of up to 36 rows.

## Cause

Logged rows are masked for noise at 10 nats, which chance reaches, because a few noisy rows of a group can
alarm.

## Fix

Such a run stays masked only if a neighbor is noisy in the same rows. One detector alone raises no alarm.

This is partial: in the finder's script 2 of 100 detectors, which were noisy together by chance, still lose 10 rows
and are listed as silent.

## Test

`test_healthy_rows_are_not_left_out_for_chance_noise`.
