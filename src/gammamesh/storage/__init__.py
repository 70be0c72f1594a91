"""The replicas' SQLite log, snapshots and archive."""
