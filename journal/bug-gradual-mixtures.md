# Sources that grow together, under a stack or in rain are missed (open)

**Found by** the independent tester of the engine, with `replay`.

**How it showed.** Three sources that grew to 15 cps raised no alarm on 2 of 6 sites. Two at 60 m got one wrong estimate, or none, on 6 of 6.
One of 14 cps under a stack was missed or listed at 3 to 4 cps. An item that is accepted in rain and grows before dry counts ends as `clear`.

**Cause.** `classify_peak` fits one source, which misfits a sum of sources or a source in a shadow. `_record_acceptances` accepts the first dry
residual, whatever has grown since. In a region of 64 detectors, the fringes of three sources also pass for rain.

**Attempt.** `experiments/gradual_mixtures.patch` fits further sources or a shadow jointly, and bounds an acceptance by the counts in rain.
It helps in part, and no campaign has measured it, so it is not applied.

**What failed.** Without a charge for the joint fit's bias, 3 of 160 faulty groups and 5 of 160 yards alarmed. Subtracting the measured
obstruction would not do: in both traces it had ended during the growth. A source midway between four detectors under a stack mostly stays an item.

**Tests.** `tests/known_issues/test_open_gradual.py`, expected to fail.
