# An upgrade stops a region that has a dead node

**Found by** an independent test of the operator's tools.

**Symptom.** A region with one dead node was upgraded from 0.4.0 by the changelog's steps. It stayed at `log_gap`, and raised no alarm, although two nodes and both desks ran.

**Cause.** Without a disk mark, recovery beside a silent peer waits for every desk's witness. The second desk is upgraded last, so its handshake was refused.

| Option | Verdict |
|---|---|
| Count a refused desk as polled | It may be the only witness of an alarm that a rolled-back disk has lost. The log would reuse that sequence in the same epoch, and no desk would ever compare them. |
| Take a file of the earlier release for intact | An upgrade is just when someone puts back a copy of a disk. |
| Read the witness in the old protocol | It needs the old frames and handshake in every node. |
| Upgrade both desks first | The other districts would be unwatched. |
| Accept the gap as `resume` does | Chosen. |

**Fix.** The replicas accept the gap if the missing reports of refused desks are its only cause, and no log that answers is incomplete. The epoch rises and a `log_gap` decision is logged,
so the upgraded desk compares its decisions with the log, and shows any that were lost. A dead desk, an empty disk or a witnessed commit that no log has still stops the region.

**Cost.** If a disk was rolled back undetectably, the dead node's return can no longer save the entries that only it and the old desk knew. A recorded handshake of the old desk, replayed
while that desk is down, has the same effect as the desk itself.

**Tests.** `test_a_desk_of_another_version_*` in `tests/region/test_log_gap.py`.
