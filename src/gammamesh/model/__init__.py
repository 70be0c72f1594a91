"""Types that all packages share. No I/O."""
