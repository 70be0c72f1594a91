# A 30 cps source tied with a ship's departure

**How it showed.** On a site of 12 detectors, a source between two with a low background never alarmed on 1 of 100 seeds (from 4900000). A wide
obstruction's departure stayed within 2 nats of it, and after 13 s the step was accepted as a disturbance.

**Cause.** The detectors scatter about a wide shadow by half of its depth, as a normal. So it could explain a rise of 80%, although no more than
40% of a background can be hidden.

**Fix.** An unseen departure loses half the squared z of whatever a detector gains beyond that limit. That seed alarms after 7 s.

**Test.** `test_a_source_that_adds_more_than_a_ship_can_hide_alarms`.
