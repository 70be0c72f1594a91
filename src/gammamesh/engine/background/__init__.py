"""Each detector's background and the rain field: how they are learned and compared."""
