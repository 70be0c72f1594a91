# Launcher and simulated site time

## Problem

`up` and `demo` start up to 616 processes that must agree on site time, play every reading once,
survive being restarted by an outside tool, and leave nothing behind.

## Decisions

**Processes wait for a clock file.** Loading takes from 2 s to minutes, so a start time fixed in
the commands would either waste time or skip readings. Each process reports ready and waits for
`clock.json`. A restarted process finds the file, so its command is the same.

**Children follow a file lock.** `PR_SET_PDEATHSIG` covers only the launcher's own children, and a
pipe cannot be inherited by a process that someone else restarts. A thread that blocks on the
launcher's lock covers both, and SIGKILL of the launcher. A process that finds the lock free runs on
its own, so a test can kill everything and restart the commands.

**A resumed run starts after the last write.** A heartbeat file would miss processes that ran
without the launcher, so the launcher converts the newest modification time in the data directories
to site time, and adds 5 s. It never plays a second twice.

**Faults are a file.** A control socket in each process would be a side channel to secure, and would
not reach a process that starts later.

## What failed

- When the counts ended, regions correctly reported the silence during the drain: 99 of 200 ended
  `undecided`, unlike `replay`. `up` now withholds decisions about seconds that were not played,
  unless an alarm follows them.
- `up` hung at calibration on a one-region site on a loaded machine. The
  pool had no work and sent SIGTERM to a worker that had not yet reset the launcher's handler. The
  signal is now blocked across the fork.
- Two runs of the city were starved by other work on the machine although that work was niced:
  Linux schedules sessions as groups, so 616 processes got the share of one batch job. Evidence ages
  rose to 29 s and most regions turned `undecided`. Within a minute of the load ending, 192 of 200
  were clear again, and the five sources still had one incident each.

## A paused process outlived a killed launcher

Linux resumes a stopped process group when it is orphaned, and that was relied on. On a loaded machine
the launcher died before a node had finished stopping, and the node stayed stopped. Each process now
asks for SIGCONT at its parent's death, which also cancels a stop that is still pending.
