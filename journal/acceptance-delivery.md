# Delivering "accept as background"

**Problem.** Two desks, and a restarted one, send the same acceptance many times and in any order with its
revocation. A repeat after the revocation would hide a source again.

| Option | Why not |
|---|---|
| The engine remembers keys | Its state is a cache: a leader's may hold an acceptance whose decision was overwritten, and would then refuse to log it. |
| Compare-and-set on the desk's sequence | Needs no state in the region, but is right only if every caller first searches its mirror. |
| The leader searches its stored decisions | A replica that caught up by snapshot lacks them for hours. |
| **The replicated state maps each key to accepted or revoked** | Chosen. It costs 6 bytes a key in each checkpoint and snapshot, and any replica can answer a repeat. |

The leader appends one acceptance at a time and waits until it is applied, so it needs to test only the applied
state. A revocation that arrives first is logged, and stops the acceptance.

**The status's limit and cause** ride on each confirmed report, for 2 to 4 bytes. In the health message they
would have been free, but that one has the lowest priority and stays at the desk however old it is, and an old
limit can be too low.

**A wrong guess.** `omit_defaults` was to make the two fields free while they are empty. MessagePack arrays from
msgspec 0.23 keep them.
