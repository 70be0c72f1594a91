# Sources that grew together or under a stack were missed or misstated (partly fixed)

**Found by** the independent check of the engine, with `replay`.

**How it showed.** Three sources that grew to 15 cps raised no alarm on 2 of 6 sites. Two at 60 m got one wrong estimate, or none, on 6 of 6.
One of 14 cps under a stack was missed or listed at 3 to 4 cps.

**Cause.** `classify_peak` fitted one source, which misfits a sum of sources or a source in a shadow.

**Fix.** `long_term_mixtures` fits further sources or a shadow jointly with the source, and every rival may use them too. A source that has
just grown is fitted again in that way. The change test then looks for no drop before that fit: the stack's arrival ended 2 of 30 new alarms.

| Sites on which each source is listed within 25 m and a factor of 2 | Before | After |
|---|---|---|
| Two sources 60 m apart, 64 detectors | 0 of 10 | 15 of 16 |
| Three 113 m apart, 64 detectors | 1 of 10 | 10 of 16 |
| The same, 144 detectors | not run | 10 of 10 |
| One under a stack, within 20 m of the middle of four detectors | 0 of 10 | 16 of 30 |

**What failed.** Without a charge for the joint fit's bias, 3 of 160 faulty groups and 5 of 160 yards alarmed. Subtracting the measured
obstruction would not do: it had ended during the growth. With a lead of 6.9 nats for the second source, 2 of 10 pairs stayed one incident.

Keeping a gradual, unexplained rise unverified for half an hour removed the `clear` on only 1 of the 5 sites in 10 that have one. It added 55 minutes of
`undecided` after 2 of 10 stacks that left slowly, and was undone. A fix may exist: at the cancellation, an oracle that knows the exact shadow and
has no field but a common factor has 26 to 31 nats.

**Cost.** 200 single comparisons each of snow, melting, tides, one or three local rises, faults, groups, yards and ships gave no alarm
(before: 1, in a yard). A growing source whose one side is shielded by 40 to 90% passes for two in 8 of 200 comparisons, and one with
25% scatter in none. A comparison with a peak takes up to 0.2 s instead of 0.03 s.

**Open.** Both cases stay `undecided` with located items.
- On 64 detectors, the fringes of three sources can pass for rain, which doubles the thresholds for as long as they stand.
- A stack takes about 7 cps from a source midway between four detectors. At 14 cps, what is left fits a rise of the ground as well.

**No `clear` while the stack cancels it.** The first 1.3 cps of the growth were accepted as the stack's end after 15 minutes, although that tied with a source. The long-term
comparison then saw no excess. Shape cannot decide this: a real shadow falls with the square of the distance, as a source does. Time can: after 15 minutes, a departure of up to
20 minutes has undone most of its shadow. A gradual rise that has undone under half, and has not refuted a source, is now an item that only an alarm or an operator ends. The drift odds of those
first rises were 1.6 to 6.2 nats on four sites. Three of them were `clear` over 3 to 10 cps before, and none is now. A stack that is taken down over hours gets the item too.
Not built: an item for every unrefuted departure, which would leave no yard `clear`.

**Tests.** `tests/engine/test_gradual_mixtures.py`. `tests/known_issues/test_open_gradual.py` is expected to fail.
