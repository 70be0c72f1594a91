# A restarted region is clear 32 s earlier (open)

**Found by** a developer, in a scorecard: `gammamesh campaign failover --seeds 3550005 --layout grid --ground-truth fixed`.

**How it showed.** Region 3 restarts at 2976 s, and is `undecided` from 3615 s. It is `clear` at 3711 s, against 3743 s without the
failovers. No source is in that region, so the verdict is true, but it breaks the invariant "extra clear after a failover".

**Cause.** Not traced. The engine of 2287582 passes this seed.

**Fix.** None was attempted.

**Test.** `tests/known_issues/test_clear_after_restart.py`, a strict expected failure.
