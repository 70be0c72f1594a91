# Region time

## Problem

A reading is identified by (detector, second), and acknowledgement is cumulative. If a fast clock
stamps a future second and the log accepts it, the real reading of that second is later acknowledged as
a duplicate. So the time that identifies readings cannot step back, while any machine's clock can.

## The first design, and how it failed

Each replica took the median of the wall clocks, or a peer's region time if that was later, and never
stepped back. A clock within 2 s of that time was used as it was. Those rules form a ratchet:

- One clock that gained 0.5 s every 5 s stayed within 2 s of its own region time, so it was used, and
  the peers took that time as the later one. The two right clocks were flagged.
- Two clocks an hour ahead for 30 s left the region an hour ahead for good.
- Reports were one-way, so their delay was unknown. After a power loss one replica of 600 ran 3 s behind
  for 50 s. Taking the least delayed of three reports did not end such errors: 18 of 7.5 million readings
  were still 3 s off, more on an overloaded machine.

Reading the code gave a further cause for the last one. A process takes `now` once and then runs many
stations, each of which read the wall clock later. A stall in between became a clock error, which the
ratchet kept. The wall clock is now read as of `now`. I did not reproduce the 18 readings, so the share
of each cause is unknown.

## Options for an error that must end

None but the last was built; these are arguments, not measurements.

| Option | Verdict |
|---|---|
| Only slew | Detectors follow at most 0.67%. An hour takes six days, and a wrong year never ends. |
| Step back, with an era number in acknowledgements | Every detector must change, buffered readings cannot be restamped without risking a double count, and the engine must shift its history. |
| A sequence number per detector | Needs a durable counter in each detector, and the engine still needs each reading's second. |
| Log time as a pure counter, with a signed offset for steps both ways | No gap for the engine. But when log time has really lost seconds (a suspended machine, a restart with clocks at 1970), the detectors are ahead of it and discard counts until it catches up. |
| Log time jumps forward, and a logged correction takes steps back | Chosen. Detectors, ledger, engine and archive keep one monotonic time, and the common errors (late boot clocks) leave the correction at 0. |

The conversion sits outside the engine: decisions are shifted as they are appended, and back before
the engine adopts them. Each decision states its correction, so that is exact.

## Which reading has a site second

After a step back, site seconds come twice. I first planned labels that never change, with the newest
reading winning. Then an hour of clocks that are wrongly *behind* hides an hour of good archive, and the
readings of a period that was *ahead* vanish once real time reaches them. So a step that undoes an
earlier one replaces that correction, or starts at the gap that the forward jump left. A gap qualifies
only if slewing since then cannot explain the error; otherwise setting clocks that drifted for a month
would shift a month of citations. The log's first entry is no such gap: clocks at 1970 would re-date
everything. The price is that an alarm raised under the wrong time cites seconds that have moved.

## Agreement

- Followers take the leader's time, so there is no maximum and no ratchet.
- Samples are round trips, with half the round trip as their error. The own wall clock is used when it
  lies within that.
- With `k` of `n` clocks known, the true median lies between two order statistics. The leader moves only
  to the nearer end of that range, so one bad clock beside a dead node does nothing.
- Steps wait 60 s if every clock disagrees and 600 s if one agrees. Never stepping against an agreeing
  clock would let one node without NTP hold a region at a wrong boot time.
- A started or jumped time is served only once an entry at that time has committed. Otherwise a leader
  that dies at once could leave its detectors an hour ahead of the next.

## Measured

`gammamesh simulate --scenario NAME --first-seed 9000`, release 0.1.0 against this design (with the other
changes since that release), as median / maximum in seconds.

| Scenario | Measure | 0.1.0 | Now |
|---|---|---|---|
| `power-loss`, 30 trials | Commits resume | 6.3 / 10.4 | 4.7 / 7.0 |
| | Backfill done | 54 / 114 | 65 / 128 |
| `bad-clocks`, 30 | Reported | 12.8 / 72 | 12.7 / 38 |
| | Acknowledgement lag | 9.6 / 15.9 | 11.0 / 19.6 |
| `second-restart`, 24 | Commits resume | 25.9 / 29.5 | 25.1 / 33.2 |
| `leader-failure`, 96 | Commits resume | 4.7 / 6.5 | 4.6 / 7.1 |

The longer backfill is probably the cost of sending no beacon before the first commit. I did not trace it,
nor the acknowledgement lag.

## Two clocks that disagree at a start

With a node missing, the leader took the earlier of two clocks, because a later step forward loses no
reading. If that was the wrong one, a minority had set the time (simulation seeds 4658, 6795 and 12941, 2 to
19 s off). Two clocks cannot outvote each other, so a desk's clock now decides, limited to their range: a
wrong desk then does no worse than the old guess. It rides on the polls that go to every replica.

## Readings that a correction hid

All three clocks ran 900 s fast for 150 s. After the correction, `export` lacked 923 of 10,823 acknowledged
readings and 6 of 8 decisions.

I guessed that the correction had missed the gap of the jump and so overlapped the old readings. It had
found the gap. The cause was the backfill: detectors answer for the seconds that the jump skipped with
NO_READING, a few of those lie after the gap's end, and once re-dated they were the "later reading" of
seconds that had a count. The decisions were dropped because their times lay beyond the readings' span.

Letting a count beat NO_READING fixes that case, but not its kind. Clocks that are fast from the first entry
leave no gap, so site time passes twice over real counts, and a rounded correction can overlap a second.

| Option for a second with two counts | Verdict |
|---|---|
| A query parameter for log time | Everything is reachable, but the default answer still omits counts without a word. |
| Re-date from the log's first entry | Clocks that were set after a month of drift would shift a month of citations. |
| Return the later count in its place, and the others beside it | Chosen. Old readers see what they saw, and `replay` gets one count a second. |

Exported decisions keep their published times, since a decision is never rewritten, and carry the shift to
their readings. An audit asks for seconds under the alarm's own correction, which is exact for the region's
own detectors. A neighbor's correction at that time is not logged, and the first version left the halo in
current site time. An alarm at a border that was raised under wrong clocks then failed its audit, as
"readings are missing" and, once site time had passed those seconds again, as "the cited counts have changed".

| Option for the halo | Verdict |
|---|---|
| Log each neighbor's correction in the alarm | Exact, but a new field in every halo frame and in a stored format, for a rare case |
| Take it from the neighbor's decisions | A quiet neighbor publishes none while a correction lasts |
| Log when each correction was made, and read "as first published" | Site time passes such seconds twice, so the pass is still unknown |
| Read under the current dates, and under the replaced ones if the checksum refuses those | Chosen. No stored format changes. A changed count now has two chances in 65,521 to go unnoticed, not one |

## Not solved

When all nodes restart with clocks behind the log, log time resumes at the log's end and so loses the
downtime. My test expected every reading to be re-dated afterwards, and found those of the faulty period
early by the downtime. Running detectors know the true log time, and their rounds could supply it.
