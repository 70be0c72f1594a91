# Containing engine exceptions

**Problem.** Every replica feeds the same readings to the same engine, so an exception that one entry causes
ended all three nodes, and again after each restart. Ingest stopped with them. This came from reading the code;
`tests/region/test_scoring_fault.py` injects the exception into each engine call.

**Options.** None was timed: they differ in what they get wrong.

| Option | Why not |
|---|---|
| Catch, and call the same engine again | Its state after an exception is unknown. |
| Restore from the newest checkpoint and skip the entry | The skipped readings are acknowledged and never scored, which breaks P1. |
| Restore and `follow` up to now | `follow` decides nothing, so a source that came and went during the fault is lost. |
| Rebuild in one call | A night's fault would block the event loop for the whole replay, and cost an election at each retry. |
| **Rebuild by segments, from the last good state** | Chosen. |

**What the choice needs.**

- The log is compacted every 256 entries whether or not the engine works. So a checkpoint stores the engine
  state with its own log index, and carries it over while there is no newer one. The same mechanism keeps a
  leader from storing a state that holds an uncommitted decision.
- A follower that follows through the fault would, once elected, never score it. So the fault's decision names
  the first unscored second, and replicas drop their engine while it is the last decision.
- An engine that catches up emits `clear` for old seconds. Dropping those decisions would renumber later ones,
  whose sequence is in incident ids. They are logged as `scoring_fault`, which also records the progress.
- `sources` is empty unless the verdict is `alarm`, and an empty list makes a desk mark the signal as lost. So with
  open incidents the decision stays an alarm, and only the status reads `undecided`.
- Catching exceptions would hide engine bugs from the seeded simulations. Their fault handler raises again.

For a fault that the same readings always cause, see bug-repeating-engine-fault.md.
