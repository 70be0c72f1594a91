# A known source's limits were applied to incidents that it had nothing to do with

All were found by using the console and the API as an operator would. Each made an answered incident sound, or gave a wrong reason.

| Symptom | Cause | Fix |
|---|---|---|
| Each truck of a lane "may be the lost threat", which stood in view | Any ended presence counted as a loss, also a handover between regions, or one before a return | A visit can be the threat only if no presence of that source spans its arrival |
| The threat sounded again for each truck | A source that had once been in the area counted toward `source_count` for as long as it was listed anywhere | It counts until its whole 95% circle is outside |
| A rename sounded an acknowledged alarm that the registration did not cover | The end of any version was a violation | Only for an incident that the version included. An edit also not for one that had already exceeded it |
| "2 sources where X has 1" after an edit to 2 | The text was that of the replaced version | It says "had 1 before its edit" |
| Registering one of two alarms under a count of 1 said "Registered", and both kept sounding | The preview listed only what would be quiet | A second preview lists the excess, and the console asks |

**Rejected.** Ending the count when the estimate itself leaves the area: a source at the edge would then let a second one in unheard.
Skipping every version that does not include an incident: the keys of an earlier version's violations would surface, which stored responses
have not seen, so an upgrade would reopen closed incidents. The fixes above only remove keys.

**Reasons.** A revoked acceptance read "The signal has returned", and a swap for an equal source "rose from 4.4 to 20 cps". Both now say what
happened, and a closed incident has no `violation`.

**Tests.** `tests/desk/test_known_sources.py`, `test_returning_threat.py`, `test_change_texts.py` and `console/test_known_source_count.py`.
