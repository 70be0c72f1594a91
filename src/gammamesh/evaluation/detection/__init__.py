"""Monte Carlo evaluation of the detection engine. docs/evaluation.md describes it."""
