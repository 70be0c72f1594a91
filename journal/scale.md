# Scale and region size

## Region size

`python benchmarks/main_job.py --detectors 6000 --sources 30 --nodes 3 --duration-s 240 --capture
--seed 40711 --config FILE` with `detectors_per_region`, the three at the same time, once each, on
the same counts (commit `166d1ee`, before decisions overlapped their replication).

| Detectors per region | 50 | 100 | 150 |
|---|---|---|---|
| Busiest link in a region: mean; highest minute (B/s) | 74; 86 | 110; 124 | 143; 163 |
| Busiest detector, highest minute (B/s) | 78 | 111 | 134 |
| Radio bytes per reading | 67.9 | 61.6 | 58.0 |
| Readings per node CPU-second | 7,665 | 10,747 | 12,206 |
| Transport of all decisions, p50 / p99 (s) | 1.8 / 4.8 | 2.2 / 5.9 | 2.4 / 6.5 |
| Sources found of 30 | 30 | 27 | 24 |
| Fusion nodes for the city | 1,200 | 600 | 400 |

150 leaves no room on the replication link for 10% loss or backfill, and saves only 12% of the CPU.
50 is 0.4 s faster but doubles the hardware and costs 40% more CPU, so 100 stays.

The last but one row was a surprise. `replay` missed the same sources, which lay 150 to 300 m apart,
so it was the engine and not the transport: several faint sources in one region looked like rain.
After the engine's fix, two runs of the city found 100 of 100 clustered sources. The size comparison
was not repeated.

## What the scale runs showed

The figures were in `docs/performance.md` up to 603d5038. The current ones are in [docs/scale.md](../docs/scale.md).

- I expected the desk to limit the scale. It uses 0.15 cores for 2,000 regions.
- CPU per region follows the packing, not the site: 6.5 ms per region-second with 200 replicas a
  process, about 12 to 17 ms with 10 to 20, and 31 ms with one. A site of 2,000 detectors cannot fill
  a process, so it costs more per region than the larger ones.
- Transport of alarms follows the number of sources per region, because each decision repeats all
  open sources and their batches: 60 to 90 B for one source, 135 to 250 B for two, 350 B for four.
  The same 50 sources are ten times denser on the smallest site.
- 200,000 detectors at `--speed 0.4` on 300 node processes needed 17 cores, which the shared machine
  did not have. Half of the regions turned `undecided` for late readings, and the run was abandoned.
  It ran at `--speed 0.3` on 30 processes.
