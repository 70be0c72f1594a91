# Small faults of the console

**Found by** an independent check of the console, in Chromium.

**How it showed.** A phone of 360 by 600 with three strips showed only the map, which takes every touch. A label at the
northern edge was cut off. One strength read 2,000 and 2,100. A card stayed at "Escalates in 0 s" without a desk.
`#/region/length` threw, and so did an incident whose decision a resume had lost.

**Cause.** In that order: the banner could take any height; labels were always above their markers; Python rounds a half
to even and browsers round it up; the countdown ran on the browser's clock; a route's id indexed an array as text; an
empty list was destructured.

**Fix.** The main area keeps half the screen; a label near the edge goes below; the desk rounds the decimal form up; the
card says that it is out of date; the id is a number; the view says that the decision is lost.

**Tests.** `tests/desk/console/test_markers.py`, `test_queue.py`.
