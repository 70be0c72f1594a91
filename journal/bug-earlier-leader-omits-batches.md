# A leader of release 2287582 restates an alarm without its batches (open)

**Found by** an earlier fixer, who left only the test.

**How it shows.** In a rolling upgrade, an upgraded leader logs an alarm, and a node that is not yet upgraded is elected. It cannot read citations,
so its next alarm lists the source without batches. The first alarm keeps them.

**Attempt.** The old code cannot change, so the readers were changed: an alarm without batches takes the citations of the preceding decision.
On constructed decisions:

| The later decision | Reader with the resolved log (desk, `export`) | Reader of single stored decisions (`audit --nodes`) |
|---|---|---|
| The first restatement | Has the batches | Has them |
| A second one, or an upgraded leader's reference to the first | Has them | Lacks them |
| One that adds a further source | Lacks them | Lacks them |

It was not adopted. The two kinds of reader would show different versions of one decision, and the last case has batches, so it looks like any
alarm of that release. Upgrading a region's leader last avoids the bug, unless there is an election in between.

**Test.** `tests/region/test_open_upgrade.py` is expected to fail.
