# The deterministic simulation

## Problem

The promises must hold under combinations of faults that no hand-written test would think of, and a
failure must be reproducible. 20,000 seeds have to fit in about half an hour of ten cores.

## Choices

**Production code down to SQLite.** A model of the store would be faster, but checkpoints, snapshots
and archive repair are where a replica's state is most likely to go wrong. An in-memory database
also gives old and corrupt disks for free: a disk is a serialized image.

**One `StationHost` per process, each with its own monotonic origin.** One shared host would be
simpler, but it cannot pause a process, and it hides any code that compares two machines' clocks.

**Small regions.** A region of 100 detectors costs about 10 ms per simulated second, and one of 9
about 3 ms, with the same consensus traffic. One detector link per node keeps relays in the small
mesh. Load-dependent failures do not show at this size, so the named scenarios run at full size. The
hotspot overload, for one, was visible only there.

**Rare paths are forced.** At default limits a small region's log never needs a snapshot within
80 s, so half of the seeds lower the limits, and 15% place their faults around the first checkpoint.
Each seed enables only 2 to 8 of the 15 kinds of fault, so that any given pair often coincides.

**An all-seeing checker.** The first replica to apply an entry defines the reference log. Everything
else (other replicas, acknowledgements, desks, archives) is compared with it when it happens, so a
failure points at its cause instead of at a later symptom.

## Corrections to the test itself

* I first required repaired archives within the 300 s of the recovery. Peers serve only closed
  segments, which close every 256 s, so 6 of 600 seeds timed out and then repaired correctly. The
  requirement is "repaired afterwards", so repair has its own 600 s.
* The generator at first destroyed all three archives in turn. See consensus-recovery.md. My first
  rule against that took a lagging replica without gaps for a complete one (1 of 800 seeds): two
  disks lost within 6 s held the only copies of six entries.

## What the scenarios showed

* **Hotspot.** At strength 100,000, 10% loss and a dead leader, the first run committed only 65 to 88
  of 100 readings a second, so queues grew without end, and neighbours opened up to 16 incidents.
  After that was fixed, one seed in six still starved its backfill for as long as the hotspot lasted.
* **A failover can delay an alarm by far more than it delays the readings.** Against a twin run
  without the fault, the median alarm is 1 s later, but the worst of 300 is 54 s later. In the two
  such seeds that I traced, the nearest detectors' readings were committed within 10 s, and the
  region then stayed `suspect` for 30 to 50 s. The likely cause is that the twin's corroboration
  crosses its threshold for only a second or two, and that slightly later readings miss this peak.
  A control with no fault, only other radio timing, shows the same effect (p99 6 s, worst 25 s), and
  some alarms come 20 s earlier with the fault. Rescoring each past second when its late readings
  arrive should remove it; I have not tried that.

## Is the checker with a tree of commits as strict?

40,000 random histories of up to six steps (branches, term jumps, resumes, rollbacks) went through
the checker with a single log and the one with a tree. The tree alone refused 2,300, and the single log
alone 244. Some of those 244 were a real gap: after a term jump, any late commit of an earlier term
was excused, also one that contradicted another commit of that earlier time. Now any two commits at
one index need a documented loss between them. In each of the 153 histories that remain, a term jump
separates every conflicting pair, which is the documented case that the single log got wrong.

## Delayed frames

A starved `chaos` run stored 17 readings over 2 s from their true second, which no simulation had shown: the channel
delays a frame by 2 s at most, and stamps were checked only after the recovery. A quarter of the seeds now delay all frames
to some detectors by 2 to 20 s, and stamps are checked every second. The delay has its own random stream, so every other
draw of a seed is unchanged, and the seeds that once failed run without it.

| Product | Seeds from 1180000 | Wrong stamps |
|---|---|---|
| 93ee892 | 400 | 8, of 3 to 13 s |
| With the round-trip test of late beacons (7363868) | 3,000 | 0 |

One of the 3,000, seed 1182977, failed "an acknowledged reading is in the log". The reading was committed at 3659 s, a `resume`
lost it at 3694 s, and its acknowledgement, delayed by 17 s a hop, arrived at 3699 s. It was true when sent, and no protocol can
recall it. The check now accepts that reading's own count only if a `resume` lost it while delayed frames were in flight, which
cannot happen in a run without this fault.

## The cost of a seed

A sampling profile of 14 seeds at 8c2ad53e gave 3.3 CPU-s a seed: the engine 38%, the link layer 14%, the region 13%, codecs 9%, the mesh 8%, and the simulation with its checks 7%.
No function outside the engine has over 2%, so 10,000 seeds cost 9 core-hours. `cProfile` misattributes the engine's time, since it runs in greenlets.

## Two questions about the checker

A desk's status can outlive the log that a `resume` discards, by up to its 10 s. The checker looked its sequence up in the new log, and raised `IndexError`. It now
accepts a status that any documented loss's log supports, with a commit in those 10 s.

Seed 4700019 once lost acknowledged entries in the documented case: a hidden rollback, a dead peer, and every detector that knew the commit cut off throughout the poll. Excusing that needs
a judgment of which detectors could have been heard, and an error there would hide the very bug that the witnesses exist to prevent. So the checker stays stricter than the guarantee.
