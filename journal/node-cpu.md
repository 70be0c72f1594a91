# CPU of the node and detector processes

## Problem

All 600 replicas of the city should fit one core when packed: 5 ms per region-second. The first
version needed 35 ms with one process per replica and 9.5 ms packed, before any detection.

## Roofline

A region's three replicas send or receive about 70 frames a second (24 mesh uplinks and, from a
capture of the city, 9 acknowledgements, 13 for Raft and forwards, 22 for halos and 2 for desks).
On this machine a MAC takes 1.2 us and a loopback datagram about 5 us, so
cryptography and system calls need under 0.5 ms. Three fsyncs a second are shared among all the
replicas of a process. System time is indeed only 0.3 ms of the total.

The rest is the interpreter. In a tight loop the link layer takes 11.5 us per unreliable and 14.5 us
per reliable frame, harness included (`python -m benchmarks.link_layer`), which misses the 10 us
that was the aim. The same code is several times slower when a process wakes for one frame, with
cold caches. So the number of wake-ups matters more than the work per frame.

## Changes

Node CPU in ms per region-second, 10,000 detectors on 3 nodes, without the detection engine. The
variants of a column ran at the same time on a busy machine, once each, for 20 s of steady state.

| Variant, each on top of the previous | Run 1 | Run 2 |
|---|---|---|
| A wake-up per datagram, an fsync whenever one is pending, 10 ms ticks | 9.5 | 11.1 |
| A busy process reads its socket once per tick | 8.5 | |
| A packed node pauses up to 50 ms between commits | 8.0 | |
| 20 ms ticks | 7.1 | 8.1 |
| Send at the tick, and read 3 ms later (kept) | | 8.4 |

Detector hosts fell from 128 to 105 us per detector-second in run 2.

Reading only at the next tick would add 20 ms to each of the six hops of an alarm, so the last row
pays a second wake-up to avoid that. The commit pause adds 25 ms on average, and only in packed
nodes. Ticks cannot grow much further: a frame must arrive within a window of 30 ms.

## What did not help

- Skipping the scan of a radio's active links unless one of their deadlines had changed: 7.08 ms
  against 6.86 ms without it, side by side. The profile charged 3% to that loop, but those samples
  are cache misses on the link objects, which the next step then takes instead.
- I expected system calls to dominate, and considered `recvmmsg` through ctypes. With 4% of the time
  in the kernel it was not built.

## What is left

With the engine, the profile of a packed node is flat: region 30%, link layer 21%, codecs 12%,
sockets and the commit thread 10%, mesh gateway 7%, Raft 6%, detection 6%, storage 4%. No function
exceeds 6%. A further large gain needs the per-frame path of all replicas in compiled batches, which
would give up the plain sans-IO state machines that the simulation checks.
