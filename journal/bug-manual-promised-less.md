# The manual contradicted itself, or promised less than was required (texts corrected, limits open)

**Found by** an independent comparison of the manual, its history and the promises.

| How it showed | State |
|---|---|
| One page stated a promise without the limit that another page gave: the 90 s, the false alarm rate, the 25 m, what `clear` means, a stable id, and losses after `resume`. | The pages were compared again and corrected. That changed no behavior. |
| Most figures in `docs/reliability.md` and `docs/performance.md` were of older commits. | The pages name their figures' commits. Not all were measured again. |
| The container limit had grown from "as many counts as it adds" to "two thirds" (8182f78), and the alarms of unseen departures from 1 in 8 to 1 in 4 (dad874c). | The README states both. Neither earlier promise is restored. |
| Limits had been added after failing runs. | Each is now fixed, a known issue, or a limit in the README. |

**Cause.** Texts were adjusted to the measurements, page by page.

**Tests.** None for the texts. [The loosened tests and gates](bug-loosened-tests.md) and
[the missed targets](bug-targets-still-missed.md) have their own files.
