"""The region and mesh planner, and the files of a deployment."""
