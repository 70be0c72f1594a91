# A new source took the incident of a silent neighbor's source

**Found by** the check of the core.

**How it showed.** A standing source alarmed, and its region lost its majority 3 s later. A second source then appeared 150 m away,
in the adjacent region. It was listed under the id of the first, so the desk showed one incident for two sources.

**Cause.** The reports of a silent neighbor time out after 25 s, and the engine ends their incidents. The last report was a few
seconds after the onset, so the source counted as a brief passage, which can have reached the second position.

**Fix.** While the halo detectors around an ended source have not read for 20 s, a track elsewhere does not continue it by distance
alone. It still does if the source was seen to move, or if the track's course leads back to it.

**Cost.** A source that did move during that silence, and was never seen to, gets a second id.

**Test.** `test_a_new_source_does_not_take_the_id_of_a_stopped_neighbor` in `tests/engine/test_failover_identity.py`.
