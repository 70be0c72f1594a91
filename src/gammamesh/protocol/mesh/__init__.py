"""The detector and relay protocol. No I/O."""
