# A stolen node can still forge its region (open)

- **Found by:** the project's own review of the protocol.
- **Symptom:** A desk's key can report a false commit, which keeps a region `undecided`, and can then `resume` it. A node's keys forge all that its region
  reports, and its halo. `deployment.master` yields every key. Frames are not encrypted, and jamming makes regions `undecided`.
- **Cause:** Consensus tolerates crashes, not lies, and takes a desk for a witness.
- **State:** The desk's part is fixed. A claim of a commit or a sequence needs a replica's tag. The sequence needed one too: a false one made the leader log
  `log_gap` decisions for ever. An untagged claim counts only at a log gap or a first start, so that a position stored by 0.4.0 still protects a wiped region.
  The node and the jamming are open, and are thought to need Byzantine consensus and another radio; that is not proved.
  A detector's key [can no longer report a commit](bug-stolen-detector-key.md). `docs/reliability.md` states what each key can do.
- **Test:** `tests/region/test_stolen_desk.py`.
