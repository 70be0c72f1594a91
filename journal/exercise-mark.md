# Marking simulated counts as an exercise

## Problem

A `--local` trial, any plan with a `detectors` row, and `console` on an `up` run all produced the CAP
status `Actual`, because only the launcher passed `--drill`. No alternative below was built.

| Option | Verdict |
|---|---|
| Loopback addresses mean a trial | A small real site can run on one machine, and its alarms would be marked `Exercise` |
| A flag from each detector, through the log to the desk | One test device, or a forged one, would turn real alarms into exercises; and the flag races the alarm |
| Mark only regions with simulated detectors | Incidents cross regions, so one CAP chain would change its status |
| The plan is an exercise if any detector is placed on a simulator, and other plans refuse played counts | Chosen |

An unused `detectors` row does not count, or a finished rollout that kept the row would stay an exercise.
Released plan files lack the mark. It is read from a master file beside them; without one, `detectors`
refuses until the plan is revised. `--control` counts as an exercise, since released `up` runs have no master.

A new plan field changes every file's bytes, which would have listed 20,000 detectors for a restart at
the next revision. Plans are now compared after decoding.

## Not covered

A program that pipes recorded counts into `detector` at one line a second looks like a counter.
