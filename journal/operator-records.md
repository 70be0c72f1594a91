# Incidents and operator records at two desks

## Problem

Two desks must show the same incidents and the same acknowledgements, and each must keep working
while the other is dead. Two parties have no majority, so consensus between them is not available.
No alternative below was built; these are arguments, and `tests/desk/test_incidents.py` holds the
cases.

## Choices

**Records are a grow-only set, pulled over HTTP.** Sending them through the regions' logs would
spend radio bytes on notes, and would fail exactly when a region has lost its quorum and someone
needs to acknowledge. Pushing needs a queue per peer; pulling needs only an offset. The offset is
tied to a random epoch per process start, since a desk restored from a backup reuses offsets.

**Conflicts need no clock.** Last-writer-wins would let a desk with a fast clock overrule "threat"
with "false". Each disposition names those that its author saw, and of the ones that nobody has
superseded, the most severe holds.

**Incidents are a function of per-region sightings.** Folding decisions in arrival order gives the
two desks different results for a merge or a border crossing. A sighting depends on one region's log
only, and merges are connected components, so a mutual merge (a into b, b into a) has one survivor.

**Notices are reconciled, not emitted.** The due notices are computed from an incident and its stored
notices, so a crash between the decision's commit and the notice's loses nothing.

## Wrong first versions

* Any disposition closed a lost incident, so "threat" followed by a lost signal removed it from the
  screen. Caught at design time; `resolved` was added.
* "Innocent" silenced an incident for good, so a strong source that arrived beside a cleared one and
  joined its incident would have stayed quiet. Responses now record the strength that the operator
  saw, and an all-clear lapses at 3 times that. The factor is a guess: it has to be well above the
  45% error of an early estimate. It still silenced returns and smaller steps;
  [incident-revisions.md](incident-revisions.md) replaced it.
* The number of sources at a known source was counted among open incidents, by time of arrival.
  Closing one incident then quieted the other, and a restart gave a different answer. It now uses the
  evidence intervals of all incidents, and the test compares with a rebuilt board.
* Idempotency keys began with the configured sender. Incident ids repeat between deployments, so a
  receiver that had seen a demo's `0-3.opened` would have dropped a real one. Keys now carry the
  deployment id and an exercise mark.
* A source that crosses a border can leave one log before it enters the next, which would send a
  false "signal lost". That notice waits 5 s.
* Setting a corrupt file aside also set aside the operator records, which no region can resend.
  Intact rows are now salvaged.

## A record's second copy

A record that was answered with 200 was lost with its desk's disk in 9 of 10 trials. The peer's next
long poll already carries the offset that it has stored, so that is the confirmation: no push, and no
queue. It needs the operator token, so that a reader cannot confirm, and a peer with a full disk
withholds it. Waiting without limit would block an operator while the other desk is down, so after
2 s the answer is 202.

## A full disk

At first a desk with a full disk showed no new decisions, because a reader must not see what a restart
could take back. That hid alarms. Showing only incidents from memory was considered, but the event
stream and statuses would still have had no alarm. Failed writes now wait in memory and everything is
published. The regions have committed those decisions, so a restart is the case of an old disk, which
reader cursors already handle. The cost: a reader without a cursor can see an older sequence, as
`undecided`, after such a restart.

## Telling the operator who lost

Both desks agreed on the winner, but nothing showed the loser: an overruled "harmless" stood beside
THREAT, and a second finding or edit was stored and never displayed.

| Option | Verdict |
|---|---|
| Answer 409 to the loser | Impossible in general: a cut-off desk learns of the rival hours after its 202 |
| A stored conflict record | Both desks would write one, and an older peer cannot decode a new record kind |
| Derive conflicts from `supersedes`, and store only their acknowledgements | Chosen. It also finds the conflicts in stored logs. |

A colleague's acknowledgement hides a conflict from everyone but its author; otherwise the winner
could dismiss it before the loser saw it. An acceptance that races a threat was the worst case: the
region learned the threat as background. The desk now revokes it with a deterministic record.

## Alarms that are open at a registration

Refusing the registration with 409 was the first plan. It breaks programs that register permits, and
misses the alarm that only the other desk has. The record now lists the open incidents that it covers,
and matching ignores any other that opened before it. The cost: an alarm decided just before the
registration and received just after it sounds.

## When an alarm began

The display used the arrival of the uncovered evidence, and the timer the first tick after it. After
an edit that lowered a limit, the evidence was hours old: "Escalates in 0 s" for a minute, and an
immediate escalation after a restart. Noting the transition in memory would differ after a restart, so
`attention_at` is derived: the later of that evidence and the newest record that could expose it. The
timer starts from it. A late record from a cut-off desk can therefore escalate at once.

## Signing out of two origins

A sign-out record would silence every screen that shares the name, including a wall display, and
needs a live desk. Window handles alone miss a tab that was opened from a bookmark. A popup of the
other desk's origin reaches all of its tabs in this browser through a BroadcastChannel, and handles
cover the tab of a dead desk. The message carries the token's digest, so another site cannot send it.
