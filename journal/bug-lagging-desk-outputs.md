# A lagging desk drops markers, and sends an old position

**Found by** an independent test of the clients and connectors.

**Symptom.** After both desks had lost their radio, a standing Threat had no TAK marker for 132 s. With one desk off the radio, a Threat that the other recorded reached the webhook last
from the lagging desk, with a position 200 m out of date.

**Cause.** Markers were withheld during any `catching_up`, although no peer sent them. Notifications heeded a peer's newer decisions only for quiet incidents.

**Fix.** A marker is withheld only while its incident is active and its region has no [preview](desk-backlog.md), which takes 8 s, or while a peer that answers is ahead. A preview now also
begins if the newest decision ends an incident. An announced incident's further notifications wait while such a peer is ahead, unless this desk has a new estimate. Copying the peer's
histories at all times would have corrected the lagging console too, but would close the log to readers whenever one desk is off the radio.

**Cost.** If the peer answers but cannot reach the webhook, and this desk cannot reach the region, the Threat's notification waits for one of the two. If the peer stops, the old position is sent.

**Tests.** `test_a_backlog_withholds_no_marker` in `tests/desk/test_tak.py`, and the last test of `tests/desk/test_held_notifications.py`.
