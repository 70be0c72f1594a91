# CI stages side by side

## Problem

`.ci/run` took 35 minutes on 32 cores, for about 11,000 CPU-seconds. Its stages ran one after the other, and each ended in a long tail.
The live tests run in real time, so they cannot simply share cores with the others.

## Options

| Option | Result |
|---|---|
| Live tests on 12 cores, 8 workers, in collection order | 494 s. The test of the deployment page takes 389 s, and started late. |
| The same with that test first (the `long` marker), 4 workers | 381 s. Chosen. |
| All other stages on the remaining 20 cores, to the end | Stopped after 23 minutes on a shared machine, with half of the known issues to go. The live cores were idle for 16 of them. |
| The same, and `.ci/cores release` gives the live cores to the others once the live tests end | Chosen. |

A machine with under 16 cores, or with a CPU quota, runs the stages in turn.

## Wrong guess

`nice` was expected to protect the checks from other jobs on the machine. With Linux's autogroup scheduling it acts only within one process session,
so the test workers got 30% of a core each beside niced jobs of other terminals. Within `.ci/run` it works as intended.
