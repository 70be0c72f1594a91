"""A replica's log time, and its mapping to site time."""
