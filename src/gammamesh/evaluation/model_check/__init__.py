"""An exhaustive explicit-state model check of the production `RaftNode`."""
