"""Monte Carlo scoring, baselines, cluster simulation and history checks."""
