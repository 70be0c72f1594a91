"""The desk's radio station."""
