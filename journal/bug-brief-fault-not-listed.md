# `replay` omitted a fault between two health samples

Found by the project's own review.

## How it showed

A detector that read a fifth of its level for 2 minutes was missing from the summary of a long replay.

## Cause

The health is sampled at most every 512 s, which suffices because a fault stays listed for 600 s. That held only for
the faults of the cleaning stage: `low`, `high`, `bursting` and `overloaded` left the list with their quarantine.

## Fix

An ended quarantine stays listed too. A withdrawn one does not. Sampling more often was the first idea, and would have
left the live health report at odds with the manual.

An independent check found that the desk then opened an inspection item for the recovered detector. It no longer does
(`test_a_recovered_detector_gets_no_second_item`).

## Test

`test_a_quarantine_stays_listed_for_10_minutes_after_it_ends` and `test_a_brief_fault_is_listed`.
