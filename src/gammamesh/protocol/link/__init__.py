"""The link layer: throttle, priorities, fragmentation and retransmission. No I/O."""
