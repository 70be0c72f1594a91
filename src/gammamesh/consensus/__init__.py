"""Raft, and recovery from old or empty disks. No I/O."""
