# A strong moving source swamped the link, and its incident froze

Found by the independent check of the core.

## How it showed

The listed position was up to 446 m behind a source of 100,000 cps. After the first fix, the evidence was still over 10 s old
in 3.8% of the seconds, and the incident up to 129 m behind. That looked like a regression, but 2 of 6 seeds had failed before it.

## Causes

1. Changing counts exceed 200 B/s. Readings then went oldest first, while the engine scored the current second.
2. A link that carried 103 readings a second for 100 detectors did not count as overloaded, and kept its backlog.
3. Up to 4 s of entries waited for the radio, and each confirmation round waited behind them.
4. A moving source was estimated from the newest second of its course. If that had no readings yet, the estimate cited none,
   and was not published.

## Fix

A link that cannot clear its backlog in 15 s completes the seconds that it has started, and then takes the newest whole one.
Skipped seconds follow as backfill. At most 3 s of entries wait. The estimate ends with the newest second that has readings.

In 32 seeds, the incident is at most 69 m behind. The evidence is over 10 s old in about 0.3% of the seconds, and at most 11.1 s.

**Seen once, and not fixed.** With a queue of 4 s, one seed took the source's first metres for a second source. The first incident then
stayed at the start for the 100 s that were watched. None of the 32 seeds shows it now, so it has no test.

**What failed.** A shorter queue alone left the evidence 16 s old, because of cause 2. Below 3 s it gains nothing.

## Tests

`tests/region/test_moving_hotspot.py`; the last tests of `tests/region/test_pending.py` and `tests/engine/test_passing_sources.py`.
