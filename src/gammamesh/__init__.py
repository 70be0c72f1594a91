"""A replicated network of gamma detectors that locates faint sources."""
