# An alarm cited readings that the log lacked, because a checkpoint kept overwritten entries

The history of a full-size run at 10% loss showed it in 1 of 500 regions. Five decisions cited up to 38 true readings that the log received only minutes later, so an audit of them would have failed.

## Cause

A leader scores an entry when it appends it. If another leader overwrites the entry, the engine is rebuilt from the last checkpoint ([follower-scoring.md](follower-scoring.md)). But a checkpoint's engine state
was exported when its entry was applied, and a leader's engine then also held the later entries. This leader applied entry 512, exported, lost the entries after it, rebuilt from that export, and was elected again 20 s later.
The export already refused an uncommitted decision, but not uncommitted readings.

## Fix

The export is held in memory until the last entry that it has scored is applied, and a rebuild drops it. Until then, the checkpoint has the earlier engine state, as it does while any export is running.
Exporting only when no entry is unapplied would be simpler, but a busy leader always has one.

A snapshot also holds unapplied entries. It is unchanged: its sender must stay the leader for the whole transfer, which takes far longer than their commit.

## Test

`tests/region/test_overwritten_entries.py` cuts a leader off just after it has sent the checkpoint's entry. Without the fix, that node stores its export.
