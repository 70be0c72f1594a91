# A faint source was lost to an obstruction with its onset, or to a passer-by (fixed)

**Found by** `test_the_path_of_a_faint_settled_source_does_not_jump_to_a_patient` (`working-port` 6300006), which failed once [the scene was fitted less often](scene-search-cpu.md).

**How it showed.** A threat of 3.5 cps had no incident for the 480 s of that test. Before, it had one after 325 s.

**Cause.** One detector shows most of it, so it tied with a fault for five minutes. The classifier then accepted an obstruction 55 m away with the same onset, which freed the levels there.
The scene confirmed the source 30 s later. But it adds a source that only coincides with another one only if the unexplained counts show it, and the obstruction had taken them. The earlier
engine had confirmed the source before that obstruction.

Once it was listed, its track jumped to a patient. The guard against that waits 45 s from the time at which a source was found, because a first fit can span a slow drift.

**Fix.** An obstruction within 2.3 spacings and with the source's onset counts as having taken the counts, as a disturbance already did. The guard counts from 48 s after the onset at the latest.

**What failed.** Revising a rising fault as often as a source with its margin. The source was then confirmed later, and not added.

**Cost.** The misfit of an obstruction can now become a source, if the scene confirms it against a shadow and another source changed within 16 s.

**Test.** The one above. At bbd03b66 it failed without either change. On the later schedule of reviews the source is confirmed at about the time of the obstruction, and that was not checked again.
