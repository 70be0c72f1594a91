# A reader of the log gets an alarm after a desk's backlog

**Found by** an independent test of the system's limits.

**Symptom.** After the desks had lost their radio for 4 minutes, the console had a new alarm at once, as [a preview](bug-backlog-delays-alarm.md). `/api/events` and `watch` keep the log's order, and had it after 80 to 135 s.

**Cause.** The backlog had about 10 kB, and the busy region's three radios were full. Much of their load was avoidable: followers pushed every decision again, and answers to the halo's requests took up to 66 B/s of each.

**Fix.** Decisions are [differences](decisions-as-differences.md), which takes a backlog to 36 to 46% of its size. Followers push only new incidents and verdicts, and [the halo's updates](halo-updates.md) have a budget.
The leader's replies are paced to its spare air time like a follower's. The order of the log is unchanged.

**Result.** With the finder's script on nine regions, the alarm came after 32, 39 and 74 s on seeds 1 to 3, and after 10 s without the outage. The first and the last shared their three cores with another cluster.

**What remains.** The delay still grows with the outage, since an ordered log has no other way. After 30 minutes of a busy region, the preview came in 6, 7 and 37 s, the last on overloaded cores, and the ordered log had not reached the alarm 10 s later.
At the guaranteed 80 B/s, 90 s carry about 7 kB, which is 7 minutes of such a region.

**Cost.** A node's database has format version 2, which earlier releases refuse. Coding a decision takes the leader about 5 ms.

**Tests.** `test_four_minutes_of_a_busy_log_arrive_in_order_within_90_s` in `tests/desk/test_backlog.py`, and `tests/protocol/codec/test_decision_differences.py`.
