# Keys of webhook notices

## Problem

Both desks send every notice, and the receiver drops repeated keys. Keys named the event, such as
`disposition.<record id>`. Two cut-off desks sent "threat" and then "false". After they merged, the
correction had the key of the first "threat" and was dropped, so the receiver ended on an all-clear.
CAP identifiers included the desk, so references named the copy that had been dropped.

## Options

Only the first and the last were built. The others fail on the histories given.

| Key | Result |
|---|---|
| The state alone | A lagging desk delivers a stale state after the other desk's final one, and its own final notice is dropped. `test_two_desks.py` fails with it. |
| The state and the previous state | Desk A sends s1, s3, s4 and a late desk B sends s1, s2, s3, s4. B's (s3, s4) is dropped, so the receiver ends on s3. |
| A hash chain of all of a desk's notices | Always ends right, but after one difference, such as an acknowledgement at the escalation deadline, everything pages twice for good. |
| A version for the receiver to compare | Every existing receiver would have to change. |
| Chain only where a reordering is possible (chosen) | Ends right, and the desks' keys converge again. |

No desk can send a notice before the time of its newest fact. If this desk's earlier notices were all
delivered before that time, none can follow the other desk's copy, so the state is key enough.
Otherwise the key includes the previous key. Suppose that the receiver's last kept notice m is not its
desk's last. Then the next one was dropped, so the other desk delivered that key before m. If it is a
plain key, m was delivered before its fact, a contradiction. If it is chained, the other desk had m's
key too and delivered it earlier, so m would have been dropped. The argument needs clocks within 1 s.

The CAP `sent` time is the fact's time and is part of the key, so equal keys have equal references.
The estimate in a key is the last one that changed by 25 m or a factor of 2 in its region's log, not
the last one that this desk announced, which would differ for good after one batch of decisions.

An `expires` time would end a standing threat at the receiver, so alerts are renewed at half of it.
