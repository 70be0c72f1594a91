# Stamping readings so that an acknowledgement cannot be wrong

## Problem

An acknowledgement says "the log holds these seconds of your slot". A detector may drop a reading on
it only if the log holds that reading, not another one under the same second. Detectors have no disk,
their clocks are wrong or step, and acknowledgements may be stale or come by another route.

## Decisions

**Acknowledgements state facts about the committed log, in absolute time.** They carry no hop state,
so a stale, duplicated or re-routed one is still true. Their times are relative to a full epoch in
the same message. Only rounds use a truncated time (20 bits), which the replica drops unless it is
within 600 s.

**No second is stamped twice.** Within one start, stamps only rise. Across a restart I considered:

| Option | Why not, or why |
|---|---|
| An incarnation number in the log | Costs ledger state and entry bytes for every slot, and the second is taken either way. |
| Start above the acknowledged head | Necessary, not sufficient: the old incarnation's last seconds may still be in flight, and with a clock 2 s fast they lie in the future. |
| Skip the guard when the head is -1 | The first version. It leaves a hole if the first readings are in flight. |
| Also skip everything through start + 2.75 s | Chosen. It bounds the old clock's error plus jitter, and costs three counts per restart. The launcher waives it at a simulated site's first start. |

This assumes that the replicas' beacons agree. They may differ by 2 s each way, which matters only
for a restart of under 7 s that also changes the detector's clock. A head beyond the own last stamp
proves another writer, so the buffer is then discarded without being reported as acknowledged.

**Floors need no state.** Whenever an acknowledgement awaits seconds below the oldest buffered one,
the detector sends that second as its floor. One rule covers the first start, restarts, overflow and
clock jumps, and repeats until it commits.

**Beacons are tracked on the monotonic clock,** so a wall clock step is corrected at the very next
count. Delay can only make a beacon look early, so the estimate rises at once and falls slowly. A step
needs a second beacon 2 s later (20 s for a backward one), or agreement with the wall clock.

## What failed

The first rule took `floor(end + 0.25) - 1` as the stamp, to allow for a late caller. A clock off by
-180.3 s then labelled every reading one second early. The caller now says how long ago the second
ended, and the stamp is the nearest second, kept while the error stays within 0.75 s.

The guard first used the clock's current estimate. In 1 of 1,000 random runs (seed 1157), a beacon
that was delayed by 1.8 s matched a clock that was 1.5 s slow, shortened the guard, and a second was
stamped twice. The guard now waits for two beacons and uses the least delayed. That makes the failure
need two such delays, not none. [bug-second-stamped-twice.md](bug-second-stamped-twice.md) widens the guard by a count for those.

**A backlog passed for a step back.** Two fault runs on overloaded machines stored 18 and 17 readings more than 2 s
from their true second, although every clock was right. Neither kept the beacons, so the cause is inferred. A
backward step needed only two beacons, 20 s apart, that agreed within 0.5 s. In 4,000 synthetic traces of 300 s with
delays of 1 to 12 s and up to 85% loss, 22% of running detectors and 36% of starting ones took such a step. A constant
delay of 2.5 to 20 s did it in all 16 mesh tests.

| Option | Why not, or why |
|---|---|
| More beacons, or closer agreement | A standing queue has a constant delay, and a relay repeats a late time exactly. |
| Never step back, since log time does not | It does, against a detector's clock, when all nodes restart with clocks behind the log. |
| Take acknowledged readings as proof that the stamps are not in the future | It says nothing during an outage, which is when this happened. |
| Bound the delay by the link's round trip | Chosen. A frame that acknowledges this end's newest frame was built after it. No byte is added. A relay withholds an unproven late time too, so the bound holds hop by hop. All 16 tests pass. |

The bound starts when the frame is built, so time in the sender's queue is still covered only by the 20 s.

## Evidence

The test region asserts at every acknowledgement that the log holds that very count, and that no
second is stamped twice. `test_random_faults_end_with_every_buffer_acknowledged` mixes restarts with
clock changes, partitions and replica failures. After the last fix it passed seed 1157 and the
fresh seeds 2000 to 2599.
