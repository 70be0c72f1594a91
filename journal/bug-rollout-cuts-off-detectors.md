# A rollout cut off the detectors that awaited their restart

**Found by** an independent test of the operator's tools, with real `detector` processes.

**How it showed.** After a split, the detectors restarted in the order that `plan` listed. All 18 of the new part lost their route before their own restart, which then discarded
the counts that they held. A source of 20 cps that stood among them for 100 s never alarmed. By the plans, 33 of 60 random moves or retirements cut off 1 to 9 detectors too.
A simulator's host restarts all its detectors at once, so no earlier test saw it.

**Cause.** Detectors were listed by index, so the old region's relays dropped their links first. A node also dropped its link to a detector that a split gave to another region.

**Fix.** `planning/deployment/detector_order.py` plays the rollout through on the plans' keys. At each step it takes a detector that has a route with its new plan, and whose
restart leaves every waiting one a route. A node keeps its link to any earlier address of a detector, until that detector is replaced or retired.

**Options not built.** Restarting the deepest detectors of the old tree first loses no count, but leaves the restarted ones without a route until their new relays follow, so
their alarm would wait for the rollout. Keeping old links at relays does not help a split, because a relay of the new region cannot carry the old one's slots.

**Cost.** A revision with real detectors builds the previous plans once more. An earlier address keeps its key at a node for longer.

**Test.** `tests/planning/test_detector_order.py` follows the printed order through three splits and six sets of moves and retirements. No detector lacks a route at any step, and all nine cases fail without the fix.
