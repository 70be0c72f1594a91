# `audit` learned a departed source as background

- **Found by:** an independent check of the audit's fixes.
- **Symptom:** 100 cps stands for 620 s and leaves. 80 s later, 12 cps arrives 80 m away. `audit` recomputed 3 to 6 cps and exited 1, on 3 of 3 clusters.
- **Cause:** The departed source was in the `LEAD_S` from which the audit learns its backgrounds. Of several accepted sources, all or none were subtracted.
- **Fix:** Those seconds are cut at each logged arrival and departure. A period's mean counts less its sources' excess, with that excess's variance.
  Each accepted source is subtracted by a share from 0 to 1, which is fitted without regard to the logged strength.
  No log shows when one left, so the seconds before a significant local drop of the rates are left out.

On 30 or 60 fresh seeds a row, of which those with a correct alarm count; each cell is before, and then now:

| Other source, 25 to 300 cps | Alarms | Disputed | Not recomputed | Tripled strength caught |
|---|---|---|---|---|
| None | 29 | 0, 0 | 0, 0 | 29, 29 |
| Left 20 to 400 s before, 75 to 130 m away | 29 | 5, 0 | 0, 2 | 27, 27 |
| Left the same position | 30 | 17, 0 | 0, 0 | 14, 30 |
| Left as the source arrived | 28 | 2, 0 | 0, 6 | 25, 22 |
| Accepted, and stands | 30 | 0, 0 | 0, 0 | 23, 24 |
| Accepted, and left | 30 | 0, 0 | 0, 0 | 26, 30 |
| Two accepted, of which one left | 29 | 5, 0 | 0, 0 | 20, 27 |
| Accepted long before, and left in those seconds | 60 | 8, 0 | 0, 2 | 59, 58 |
| None, in a shower | 30 | 0, 0 | 0, 0 | 30, 30 |

- **What failed:** For the source that was accepted long before, widening the variance of each slot whose rate had changed left 4 of 30 disputed.
- **Test:** The last four tests in `tests/desk/test_audit_sources.py`. Each also changes one count, and triples the strength.
