# An all-clear followed an alarm that the peer had sent since its last report

**Found by** a review of the desk's code. Shown with two desks on scripted links.

**How it showed.** Desk 1 announced a rise that desk 0 lacked. An operator at desk 0 then recorded Innocent, and that AllClear was the last notice.

**Cause.** A peer's sequences came only with its long poll for records, which a decision does not end, so they were up to 5 s old.
They were also ignored while the region's last confirmation was still valid.

**Fix.** Before each attempt to deliver an all-clear with no withdrawal queued, the desk asks each peer for its sequences. It holds the notice
if an answer is ahead in the incident's regions, whatever the region's status.

**Cost.** One request to each peer for each attempt, and two a second during such a hold. A peer that hangs delays each attempt by 2 s.
A peer that has decisions which a `resume` lost holds the all-clear until it reaches the resumed log.

An alarm can still overtake an all-clear that is in transit. It is then [repeated](webhook-delivery.md#order-between-desks).

**Test.** `test_an_all_clear_does_not_follow_an_alarm_since_the_peers_last_report` in `tests/desk/test_held_notifications.py`.
