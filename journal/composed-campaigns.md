# A second ground truth, composed at random

## Problem

The engine passed its fixed scenarios and gave wrong answers outside them. Its author also wrote its
ground truth, so both shared their assumptions. This one was written from the promises alone,
without reading the engine or the first ground truth.

## Choices

- **Events apart from physics.** One scenario and checker serve any ground truth. Counter faults and
  delivery act on counts, so a ground truth supplies one method.
- **Sources in different regions.** A region in alarm cannot read `clear`, so a second source in it
  would be a trial that cannot fail.
- **A beamed source's strength is that of its weakest direction.** With the mean over directions, a
  source that is below the target at every nearby detector would count as a false clear.
- **Blind cells are no way out.** The false-clear check uses the engine's own class, so an engine
  could pass by declaring cells blind. A second check forbids `clear` over a cell that was covered.
- **Delay limits are measured here.** On this physics, release 0.1.0's p99 on `grid` is 143 s
  (122 to 169), against its published 121 s. The published figure would fail the release itself.

## Wrong guesses

- A restarted monitor first adopted only the decisions since its checkpoint. 12 of 152 logs began
  again at sequence 1, because the state holds no sequence. It now adopts the newest earlier one too.
- Sampling, in ns a reading on a loaded machine (only the ratios matter): NumPy 55; tables at whole
  rates plus an inverted remainder 35; tables every 1/8 cps, where most remainders need no
  exponential, with uniforms drawn in bulk, 12. Everything else in the physics took about 6.

## First results on release 0.1.0's engine

Small runs, before the table sampler, so the same seeds now give other counts.

| Campaign | Result |
|---|---|
| `false-clear`, `grid` | 3 of 100, all after gaps |
| `failover`, `harbor` | 7 of 60 regions with an extra `clear`; 2 of 29 incidents lost |
| `hotspot`, `harbor` | 3 of 12 with a ghost; 2 of 12 with a duplicate |
| `stacks`, `harbor` | 34 alarms for 110 departures |
| `succession`, `removal`, `harbor` | 0 of 9; 0 of 17 |
