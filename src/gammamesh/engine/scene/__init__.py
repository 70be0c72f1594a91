"""One generative model of a region, whose components are all refitted together.

    rate[bin, slot] = level + response * rain + sum(signature[slot] * profile[bin]) + noise

docs/detection.md describes the model, the search, and what the scene decides.
"""
