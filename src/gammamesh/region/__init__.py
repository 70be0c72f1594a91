"""The region replica: ingest, halo exchange and reports to desks. No I/O."""
