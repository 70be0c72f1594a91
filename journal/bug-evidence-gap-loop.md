# A long alarm started an endless `evidence_gap` loop, and crashed leaders above 16 kB

Found by the independent check of the core, the design review and the independent check of the client
record.

## How it showed

With 10% of seconds missing and a few incidents, a region logged a gap every 12 to 30 s and scored almost
nothing. With a faster link, each leader died on a payload over 16 kB. After a restart, an alarm kept the
batches of ended incidents.

## Cause

Each missing second splits a batch, and every decision repeated all batches. The leader took the pause that
its own backlog caused for an outage, and that decision restated the batches.

## Fix

Each source has its own citation, and a later decision refers to an unchanged one. Gaps are coded as run
lengths, and the publisher budgets the gaps in one decision (`docs/incidents.md`). Cost: a new decision
format, and slower updates when many seconds are missing.

## Test

`tests/region/test_long_citations.py`, and `test_a_seed_with_missing_seconds_passes`.
