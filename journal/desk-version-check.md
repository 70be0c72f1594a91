# Desks of different versions refuse each other

**Problem.** Desks of two releases copied each other's records, and each combination had its own faults. A desk of 2287582 stopped at
the first unknown kind of record, and kept truncated copies of the others: an acceptance without `max_strength_cps` means "every source in
the circle". Its Resolved, which has no `sequences`, closed a visit that was sounding on the upgraded desk.

| Option | Result |
|---|---|
| Decode records one by one, skip the unreadable ones, and complete truncated copies after the upgrade (0.4.0, fbafdb3) | About 45 lines. It cannot change what the older desk does, so the wrong Resolved remained. |
| One protocol version, which the radio's handshake shares (chosen) | The desks work as if cut off, which is already a tested state. |

**Design.** A page of records and a request for one both carry the version. The reader reports the mismatch, because the operator looks at its
console. A desk of 0.4.0 or earlier sends no version and would ignore ours, so its requests, which have `stored_by`, get 409.

**Cost.** Between the upgrades of the two desks, each action answers 202, and only one disk has its record.
A desk of 0.4.0 shows only "HTTP 409"; the upgraded one names the cause.

**Tests.** `tests/desk/test_peer_version.py`.
