# A status line's number replaced a count

- **Found by:** an independent check of the operator's tools. 2287582 has it too.
- **Symptom:** `ALARM THRESHOLD CPS: 500` or `Max 79 CPS`, just before a count, was archived for that second, 14 times of 14. The true count was discarded.
- **Cause:** Its text is that of a count with a flag, such as `ALARM CPS: 90`, and the first count of a second won.
- **Fix:** Up to four consecutive lines whose label is not the usual one are dated as status lines are. One that still gets a second is a count.
  In simulated streams with 20 ms of jitter, 0 of 600 such lines take a second, where all did, and flagged counts lose none.
- **Cost:** A flagged count is sent 0.6 s later.
- **Test:** `tests/runtime/test_status_lines.py`.

## Timing alone was not enough

With 0.2 s of jitter, a status line halfway between two counts was released before the second one came. If one came in every second, two
consecutive ones made its label the usual one, and the counts were the doubtful lines from then on. Now:

1. A doubtful line waits until its second's own count is overdue.
2. Words that name a statistic or a setting mark a status line. Nothing else can decide between two labels that are both new.
3. Other labels are learned: one that comes between two counts 1 s apart is a status line's.
4. Two doubtful lines in one second give no reading.

Status lines that were sent as counts, and `ALARM CPS:` counts that were kept, in 20 streams of 1,000 s with 0.2 s of jitter and 2% of the
counts lost (seeds 4420300 to 4420319, on which this was developed):

| Status line | Before | Now |
|---|---|---|
| `Max. CPS:` or `PK CPS:` every 5 s | 312 of 3,960; 363 of 403 | 0; 403 |
| `Max. CPS:` every second | 12,092 of 19,800; 119 of 403 | 0; 403 |
| `PK CPS:` every second | The same | 0; 403 |

What failed: dating a known status line as text, which lost the count after each lost one. Accepting any label after four unusual lines, which
let a learned one back in (1,076 of 19,800). Letting a label become usual while the usual one still came (981).

**Limit.** The first line of an unknown status label is sent as a count if that second's count is lost.
