"""A ground truth with random physics, and random compositions of events to run on it."""
