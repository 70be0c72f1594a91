# An edit of a known source undid a colleague's

**Found by** an independent check of the console, in Chromium.

**How it showed.** He changed the expiry and position; she, in a form that was already open, the strength. The question
showed nothing that he had changed, and her save undid it.

**Cause.** The form sent all its fields, and the description of limits had no name, position or expiry.

**Fix.** The draft keeps the limits from which it began, and only the fields that she changed are applied to the current
ones. The question shows both his version and the result in full. Records, cards and the handover name the position.

**Tests.** `tests/desk/console/test_records.py`. `test_edit_outlasts_a_colleagues_change` had required the loss of his
radius, and now requires that it stays.
