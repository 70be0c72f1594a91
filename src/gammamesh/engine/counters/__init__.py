"""The cleaning stage: finds the readings that a counter misreports, before any statistic."""
