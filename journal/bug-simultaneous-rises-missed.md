# Known sources that rose in one second were not all updated (partly fixed)

**Found by** an independent check of the clients.

**How it showed.** Sixteen standing sources, 260 m apart, each gained a further one. Of 96, 9 got no `risen_s` and no new strength in 15 minutes.

**Cause.** Their common step lifts much of a region, and single rises then stayed below the alarm threshold or gave no peak. The fit of a sum would
separate them, but it looked for no second step within 400 s of the first, needed a step of most detectors, and ignored a source that had a track.

**Fix.** Among known sources, every sharp step is fitted as a sum. A certain source at a track that has stood for a minute is its rise.
Unless most detectors stepped, such a sum adds no faint source, because no rival has been tested.

In the check's scenario, seeds 4 to 13, 4 of 160 rises are unreported after 280 s; 9 were.

**What failed.** Without that minute, 2 of 120 sites whose sources arrived 15 s apart got a false rise.

**A rise taken for a motion.** A further source a few metres from a known one shifts the estimate, so that track was listed as moving for 45 s or more.
A moving track suspends the search for a step, which had left the search window by then. A settled track that grows, and shifts by less than half
a spacing, now stays standing.

**What failed there.** Searching despite such a track: its passages masked the whole sum.

**A further cause.** Of 10 sites whose four sources rose by only 30%, one missed a rise. A fit to a single second took it for a move to a
quarter of the strength. A weaker fit of counts that have risen now needs 8 s.

**Tests.** `test_each_of_several_known_sources_that_rise_together_is_updated`.
`test_four_known_sources_that_rise_together_by_30_percent_are_updated`.
`test_a_further_source_beside_a_known_one_is_no_motion_and_hides_no_other_rise`.
