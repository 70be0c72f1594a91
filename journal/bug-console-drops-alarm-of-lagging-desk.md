# A console dropped an alarm when its desk restarted without that decision

**Found by** the independent check of the clients.

**How it showed.** The desk's disk was full, a source alarmed, the nodes died and the desk restarted. The console then listed no incident.

**Cause.** The console kept a region's incidents only if its sequence fell, and a restarted desk now reports the published sequence.

**Fix.** Each region's row of the overview has `is_lagging`, and the console keeps its incidents while that is set.

**Test.** `test_desk_that_returns_with_only_its_published_position_does_not_erase_an_alarm`.
