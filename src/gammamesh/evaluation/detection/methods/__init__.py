"""The oracles and practical methods that the engine is compared with. None uses its code."""
