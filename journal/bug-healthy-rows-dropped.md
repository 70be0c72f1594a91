# Healthy loggers lost rows, and were listed as silent

Found by the independent check of files.

## How it showed

In 12 h of Poisson rows of 10 s, 16 of 100 detectors lost runs of up to 36 rows.

## Cause

Logged rows are masked for noise at 10 nats, which chance reaches, because a few noisy rows of a group can
alarm.

## Fix

Such a run stays masked only if its neighbors give 10 nats more in the same rows, each after paying for being one of
24. One detector alone raises no alarm. A first fix accepted any neighbor at three times the dispersion; one of 24
reaches that by chance, so 2 of 100 detectors still lost 10 rows.

Three equal rows of 60 s are still left out, about once a week for each few loggers, and the import says so. The
summary no longer calls that silence: it subtracts the rows that were left out.

## Test

`test_healthy_rows_are_not_left_out_for_chance_noise`, `test_rows_are_not_left_out_for_the_chance_noise_of_two_loggers`
and `test_rows_that_are_left_out_are_no_silence`.
