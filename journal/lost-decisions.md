# Decisions that a resume lost

## Problem

A desk holds decisions 1 to 20. The region loses two disks and is resumed from a log that ends at 10. If
the desk is present, the log fills 11 to 20 with `log_gap` decisions. If it is cut off, the log uses those
sequences for real decisions, and the desk never received them: it went on at 21. An alarm that began and ended
in between reached nobody there. If the log had passed 20, the desk spliced two logs with no sign of it.

Reading the code for this found three more faults. A report from the resumed log renewed the confirmation of
the lost verdict. An acknowledgement of "through decision 20" covered the log's new decision 12, on every desk,
since records are replicated. And an acceptance stayed `accepted` although the log had lost it.

## Options

These are arguments; only the last was built.

| Option | Verdict |
|---|---|
| `resume` needs every desk, so the overlap holds only fillers | The disaster that takes two disks may take a desk too. An isolated node can also serve lost decisions later. |
| Skip sequences at a `resume` | The interface says that `sequence` rises by one, and no safe size of the jump is known. |
| The log repeats its decisions under new sequences | No change at the desk, but every other desk and the engine would see old alarms again. |
| The desk keeps its own as the log, and lists the region's beside them | Desks, `export` and `audit` disagree for good. |
| An epoch entry with the fork's position, sent to desks on request | Needs a new entry, a message and stored forks at the desk. The surviving log may end in up to 64 entries that never committed, so the position is not exact either. |
| An `epoch` in each decision; the desk compares by content and replaces | Chosen. |

The epoch is the term divided by the jump, so the log gets no new entry, and a decision of epoch 0 keeps its
bytes. The desk needs no new state to know that it must compare: its newest decision has an earlier epoch than
the region's term. It delivers nothing until the comparison ends, and stores all replacements in one
transaction, so a restart in between starts again. Comparing by content also handles a second `resume` that
elects the first lost log. The search doubles its distance, and a desk that lost nothing fetches one decision.

The fillers stay. They keep `after=20` valid, and each desk's sequence from falling.

## Readers

I first meant to rewind the stream and send the log's 11 to 20 as `decision` events. Every reader that checks
that sequences rise would then fail at each `resume`. They are `replacement` events, which a client that
dispatches by name ignores. Their id follows the last one, or a reader that reconnects in between would get
the rest as `decision` events.

Any desk can serve them, also one that never held the lost log: the cursor has the reader's epoch, and epochs
ascend in a log, so a binary search finds the first decision of a later one. That misses a decision which the
surviving log held uncommitted, as it has the old epoch. bug-uncommitted-decision-not-replaced.md closes that.

## Responses

A revision names the sequence that the operator saw. It now also has the epoch, and covers nothing from the
incident's first decision of a later epoch on. Changing the sighting's key with the epoch would have been
shorter, but would make every open incident read "returned" after each `resume`.
