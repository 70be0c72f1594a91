# Lost signals hid a live alarm, and off-view markers hid each other

**Found by** an independent check of the console, in Chromium.

**How it showed.** With two acknowledged lost incidents and a weaker acknowledged alarm, the banner was amber. Four
alarms beyond one corner of the map had their markers on one spot.

**Cause.** The order of danger had the strength but not the state. Each marker was clamped to the edge by itself.

**Fix.** A present source precedes lost ones of equal attention. Each off-view marker takes the nearest position at
which its label is free.

**Tests.** `tests/desk/console/test_queue.py`, `test_markers.py`.
