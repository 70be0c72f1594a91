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

## After the change to one radio for each node

The figures above are of the first releases. With one transmitter, every replica hears all 8 heads and
checks every count's tag, and a follower rebuilds each entry from what it has heard. On an idle machine,
three alternating runs of 90 s each, in readings per node CPU-second:

| | 0.4.0 | Before this work (4041f5fa) |
|---|---|---|
| Main job, 20,000 detectors on 6 nodes | 5,248; 5,612; 5,930 | 4,154; 3,973; 3,804 |
| No sources, 5,000 detectors on 3 nodes | 8,472; 8,622; 9,149 | 5,180; 4,864; 4,501 |
| No sources, 12 nodes with one replica each | 3,893; 4,051; 4,256 | 3,136; 2,899; 2,743 |

### Where the time goes, and the limit

An inner region's three replicas receive 54 frames a second, make 52 polls, check 300 tags and make
24,000 function calls. The shares are of a live site without sources, sampled by CPU time (5,400 samples,
16 replicas a process, after the changes below). A region-second took about 20 ms. The limits add up
the library calls that a part cannot avoid, each timed in a hot loop: a decryption 1.3 us, a member tag
0.9 us, a count's tag 0.6 us, a loopback datagram 4.3 us, a codec kernel 10 to 20 us.

| Part | Share | ms a region-second | Limit, ms |
|---|---|---|---|
| Engine. Three tenths of it reviews pages that got late readings. | 30% | 6.0 | |
| Mesh gateway: decoding and tags | 12% | 2.4 | 0.18 |
| Sockets, timers, the emulated channel and the commit thread | 15% | 3.0 | 0.3 |
| Consensus, and applying and rebuilding entries | 14% | 2.8 | 0.15 |
| Receiving frames | 6% | 1.2 | 0.11 |
| Building frames and acknowledgements | 5% | 1.0 | 0.03 |
| Appending and forwarding | 6% | 1.2 | 0.03 |
| Halo | 3% | 0.7 | 0.1 |
| The rest: reports, clocks, idle polls | 9% | 1.7 | |

So the protocol takes about 14 ms against a limit of about 1 ms. Outside the engine, no function has
over 3% by itself.

### Changes

The inputs of nine replicas were recorded in the deterministic simulation, and replayed for 64 s after
70 s of start-up. Every frame had to equal the recorded one, and six seeds of `gammamesh simulate` kept
their digests. The variants shared one core at the same time, three times. The gains are of the whole
replay, which includes the engine.

| Change, each on top of the previous | Gain by itself |
|---|---|
| The bit stream holds 32 bits an element, its leaf kernels count no references, and a mask finds the awaited seconds. A halo block decodes in 10 us instead of 20. | 1.5%, 2.6%, 2.9% |
| A poll skips the gateway, the publisher and the replies unless they are due, and the shared ranks are kept and not recomputed. | 3.2%, 1.7%, 2.6% |
| A follower reuses the ledger of the entry that it has rebuilt. No `set` of keys, `np.isin` or `np.unique` on the steady path. One read for a slot's code and its time step. | 3.4%, 3.7%, 3.1% |
| A process decodes a halo broadcast once for all its replicas. | The decoder fell from 3.8% to 0.9% of the protocol's samples. Nothing for a node with one replica. |

The keys of one second differ only above bit 40. Python hashes an integer to itself, so they all start
at one slot of a hash table, and a `set` probes dozens of slots for each.

### The live result

The same three sites after these changes and the engine's (aa39996b), on other seeds and another idle machine,
alternating with the baseline (7867cac):

| | Baseline | After |
|---|---|---|
| Main job | 13,747; 11,367; 13,719 | 4,281; 3,998; 4,356 |
| No sources | 14,639; 12,363; 14,647 | 5,247; 4,912; 5,597 |
| One replica each | 5,084; 4,391; 5,061 | 3,018; 2,895; 3,194 |

The medians are 4 to 8% above those before, but the ranges overlap, so these runs alone show no gain.
The main job is at 0.31 times the baseline. Runs of 150 s against 0.4.0 (b3c61c53) gave 0.70 times its rate for
the main job and 0.68 without sources ([performance](../docs/performance.md)).

### What did not help, and wrong guesses

- I expected 25 to 30% from these changes, and got 8%. A sampling profile charges a cache miss to the
  function that first touches an object. When that function is removed, the next one takes the miss.
- py-spy charged 15 to 17% to `time.thread_time` in the polling loop. The call takes 0.3 us. It is where the
  kernel preempts a process on a shared core. Sampling by CPU time (`ITIMER_PROF`) shows 0.6%.
- Huge pages (`PYTHONMALLOC=malloc` with glibc's `hugetlb=1`): 28.4 ms against 28.6 ms, once.
- Compiling 31 modules of the link, mesh, consensus and ingest with mypyc at `-O1`, with equal frames:
  12.7% and 12.5% less. It would need a C compiler at installation, or binary wheels, and was not kept.

### What stands in the way

The target was twice the baseline's rate for the main job, and 4.5 times 0.4.0's without sources, which
is 2.6 ms a region-second. The engine alone takes about twice that without sources, and more beside them.
Compiled as it is, the protocol gains an eighth, so the interpreter's dispatch is not the main
cost. The cost is the objects that each frame touches in five layers, and their cache misses: the
same replica takes about 1.7 times as long in a process of its own, which wakes 23 times a second.
I infer the misses from these observations, since the machine has no hardware counters.

Near the limit, a process would have to keep all its links and ledgers in arrays, and handle one tick's
frames in one kernel. That kernel could not call the AES and BLAKE2 libraries, and the detectors, which
load no Numba, would need a second copy of the link layer. It would help only packed nodes. A deployed
node has one replica, and spends 12% of its eighth of a core on the protocol ([time-table.md](time-table.md)).
