# The present before the past, at a desk with a backlog

## Problem

A desk fetched a region's decisions oldest first, and showed nothing out of order. After 4 minutes without radio, a busy region's next alarm took 238 s or more to reach it. After
30 minutes, a lone region's alarm was decided in 42 s and listed after 633 s ([the bug](bug-backlog-delays-alarm.md)). A busy region's decisions have 100 to 350 B, about one every
5 s, and its three radios are 85 to 95% full. The backlog of a long outage can therefore never arrive within 90 s, however it is sent: 30 minutes are 60 kB.

## Options for showing the alarm

| Option | Verdict |
|---|---|
| Only fetch faster | Needed for readers of the log, but the delay still grows with the outage. |
| Publish the log with holes | Breaks P2 and every cursor, which is one sequence for each region. |
| Copy from the other desk, as after a start | Both desks usually share the outage. It would also let a stolen desk invent decisions. |
| A new message with the open incidents | Needs a protocol version, and says nothing that the newest decision does not. |
| Show the newest decision as a *preview*, beside the ordered log | Chosen. Every decision lists all open incidents, and a desk could always request one by its sequence. |

The preview reuses what a desk with a lost disk already does: the region counts as lagging, so its status has the higher sequence and its decisions answer 503. I considered serving
the fetched prefix instead. A reader who has seen sequence 120 in a status would then get a list that ends at 60, and could not tell it from the whole. A stream has its own order, so
it gets no status that is ahead of it. Since readers of the log wait during a preview, only a source or an unverified circle begins one, and only after 8 s.

## Incidents that the preview omits

| Option | Verdict |
|---|---|
| Show them as the log replays | A source that left 20 minutes ago sounds as present, after the reader has seen the newer state. |
| Withhold them until their ending is fetched | A threat that stood for most of the outage appears last, or never if the region dies. |
| End them at the preview's sequence | A response would cover estimates that nobody has seen, and the sequence would fall when the true ending arrives. |
| End them provisionally, at their last fetched estimate | Chosen. They sound as lost at once, and a response covers only what was fetched. |

The `signal_lost` notification of such an incident waits for its true ending, which may be a merge or an acceptance. A previewed incident has the id that the log gives it, so records
need no translation, and the logged history replaces it with a sequence that is at least as high. A preview is stored, because a restart would otherwise take back an alarm. If a
`resume` loses it, it becomes a lost decision like any that was published.

## Ending the backlog

| Cause | Change |
|---|---|
| Replies had only idle air time, which is 8 B/s on a full radio. | A follower sends them as urgent data, paced to its spare air time, but to at least 20% of its radio. The leader keeps to idle time, since its frames delay commits. |
| Each desk fetched its own copy. | A reply goes to both, and the second desk yields. |
| A request timed out after 30 s, while its reply was still queued, and was sent again. | An overdue range is requested again only by a replica that has nothing else to send. |
| A reply holds one or two alarms, so one replica worked through the last range while the others idled. | An idle replica takes the second half of the longest request. |
| Every election discarded the decisions that were pushed during the backlog. | Only a term jump does, since nothing else can lose a commit. |

My first version let a follower use idle time whenever its radio did not look saturated. The load is measured over 10 s, so one reply could enter the bulk queue and stay there for
a minute, and with it that follower's share. The nine-region script then still took 226 s. Followers now never use the bulk queue. Sharing first saved nothing, because both desks asked
for the same range at the same moment, and each took the reply for its own; a replica now answers equal requests once.

With the busiest seed of that script, whose gap has about 10 kB, the ordered stream had the alarm after these times, in one run each on shared cores:

| Version | Seconds |
|---|---|
| Release 0.5.0 | Over 240 |
| Shares, with idle time on followers | 226 |
| Fixed shares of 20 and 40%, and equal requests answered once | 136, 142 |
| A share that grows into spare air time | 121 |
| The last range divided | 103 |

That still misses 90 s for a reader of the stream. A larger share is not free: all three radios were over 90% full, and one follower's bulk queue, which carries the answers to halo requests, grew from
1 to 6 kB meanwhile. So the minimum stays at 20%, and the operator's alarm rests on the preview.

Sending sources as differences was not built. In the busiest region, sources are about half of a decision's bytes and under half of them repeat, so it would save about a fifth.
