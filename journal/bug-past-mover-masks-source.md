# A source that drove past in an outage hid another one (partly fixed)

**Found** as the open case of [the past sources](bug-past-sources-missed.md).

**How it showed.** One source drives through a region during an outage, and another stands there for 15 to 40 s. On 7 of 45 sites (seeds from
3620200, used in development) one was never located, up to 110 m from the other's road.

| Cause | Fix |
|---|---|
| A late peak was booked to a moving track if it lay within three spacings of that track's last position, at any time. | It must lie within two spacings of where the track was in the peak's seconds, or within its excess from there. |
| A track that ran into undelivered seconds was assumed to stand. The end of that stay masked its surroundings for the rest of the outage. | A stay that no reading shows is removed when it ends. |

Now 4 of the 45 sites have such a source. Of 45 sites with only a moving source (seeds from 3620300), 3 have a second id, as before, and none keeps an
`unverified` item, against 4.

**What failed.** Also removing the passage that was extrapolated into those seconds left 2 of 45 unlocated. But the rest of a passage was then found
again as standing sources, and 12 of the 45 single sources got a second id.

**A bug that the fix exposed.** An unmasked source is found earlier, and an existing test then failed. Its first estimate had only the one second after the
passage, and a mean up to the present, when it had left, replaced that. A past track now ignores another's change in its last 8 s, and takes
no later estimate once the newest readings lack it.

**Open.** That extrapolated passage masks a source within about 100 m of the road in those seconds. A fix has to follow the track again as its backfill arrives.

**Tests.** `test_a_standing_source_in_the_outage_of_a_moving_one_is_located`; `tests/engine/test_open_tracks.py` for what is open.

[Reruns](late-reruns.md) have since replaced this fix, and its test cases pass.
