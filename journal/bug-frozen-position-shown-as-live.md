# A moving source's old position was shown as live

**Found by** an independent test of the console (UI20, UI26).

**How it showed.** A source drove off the site, and the phone showed its last position and speed for over 70 s, with no age. Inside the site, a source at 5 m/s was outside its circle in 4 of 5 samples.
After an outage of 45 s, a standing source's position was called 19 minutes old.

**Cause.** The phone gave the age only for a lost signal or a region that was down. An incident stays active while its region waits to see whether the source has left. Any estimate is some seconds old, and its circle is that of its own time.
A standing source gets no new estimate, so that age is not the outage's.

**Fix.** The phone always gives the estimate's age, and draws the radius plus speed times age as a second circle. After 15 s without a new position of a moving source, the phone and the console warn. A TAK marker has the position's time. An outage has the age of the region's last readings.

**Rejected.** Moving the center along the heading would send a patrol to a place that nothing measured, and is wrong at the first turn.

**Limit.** The second circle assumes that the source has not sped up. A standing source that leaves at once is shown, with its age, until its region reports the loss.

**Test.** `tests/desk/console/test_position_age.py`.
