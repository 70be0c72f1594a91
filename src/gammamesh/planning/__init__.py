"""Site, count and configuration files, and the region and mesh planner."""
