"""Background model, sequential tests, localization and coverage. No I/O."""
