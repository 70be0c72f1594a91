"""Ground truth, simulated detectors and the launcher. Field code never imports it."""
