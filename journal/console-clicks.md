# Making a click act on what the operator saw

With several alarms, a double click or a colleague's click 0.3 s earlier acknowledged another
incident, because the next card slid under the pointer. The desk's revisions cannot catch that: the
request names the new incident with its current revision, and is valid.

| Option | Outcome |
|---|---|
| Ignore the second click of a double click (`event.detail`) | Kept, but it does nothing about a colleague's click. |
| Confirm each acknowledgement in a dialog | Not built: it doubles the clicks on the most frequent action. |
| Freeze the list under the pointer | Not built: it delays a new alarm, and a touch screen has no hover. |
| Lock a control for 1 s after an update moved it, created it or changed its subject | Chosen. |

The lock compares each control's screen rectangle just before and after a render. Layout offsets would
miss one case: at the end of a scrolled list, removing an item moves the others on screen without
changing their offsets. The price is that a new alarm cannot be acknowledged in its first second.

The same reasoning gives the revision that is sent: the one on screen 1 s before the click. A source
that grows from 4 to 2,000 cps between the decision to click and the click is then refused as stale,
although the button never moved. A dialog keeps the revision of the click that opened it.

Two mistakes:

* The banner's buttons were centered vertically. In a live demo the word "Escalated" made the headline
  wrap, which moved **Acknowledge** and locked it at the worst moment. They now have a fixed height.
* The released registration form refilled its strength limit from each update. A source that grew while
  the form was open would have been registered at its new strength. Defaults are now fixed when the
  form opens, with that revision.
