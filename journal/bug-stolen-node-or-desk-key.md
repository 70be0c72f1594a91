# A stolen node or desk can still forge or stop a region (open)

- **Found by:** the project's own review of the protocol (K56 to K58).
- **Symptom:** A desk's key can report a false commit, which keeps a region `undecided`, and can then `resume` it. A node's keys forge all that its region
  reports, and its halo. `deployment.master` yields every key. Frames are not encrypted, and jamming makes regions `undecided`.
- **Cause:** Consensus tolerates crashes, not lies, and takes a desk for a witness.
- **State:** Open, and not attempted. The node and the jamming are thought to need Byzantine consensus and another radio; that is not proved.
  A detector's key [can no longer report a commit](bug-stolen-detector-key.md). `docs/reliability.md` states what each key can do.
- **Test:** None.
