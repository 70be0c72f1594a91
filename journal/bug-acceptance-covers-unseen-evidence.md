# An acceptance covered evidence that its author never saw

**Found by** the independent checks of the clients, of resume and clocks, and of the console.

**How it showed.** "Accept as background" hid a source, and the webhook got AllClear:

| Trigger | Hidden |
|---|---|
| The click falls in a detector outage | A 40 cps source that arrived 10 s after the click |
| The desk is cut off while the source grows | A step from 8 to 32 cps |
| The desk's clock is 10 minutes ahead, or `console` ran for 80 s before `up` resumed | Every source that arrived in that time |
| A source is added 4 s before the click | That source |

**Cause.** The acceptance was a circle and the time of the click on the desk's clock. The engine
waived every track in the circle whose estimated onset was not later. A track that is first seen after
a gap gets the gap's start as its onset.

**Fix.** An acceptance names the evidence: the incident's ids, the top of the seen strength interval, and
the newest second that the desk knew its region to have scored. That second is the decision's time
plus an offset from the region's report, so no desk clock enters it. `engine/acceptances.py` covers one
track: the named one, if it has not changed since that second and is within the limit. The desk revokes
an acceptance whose revision no longer covers its incident, as it does for a threat, and sends
AllClear only once the incident has ended. The circle and the limit come from the client's `revision`, so
the desk refuses one whose estimate no decision has.

**What failed.** The checks tried redating alone, which fixed 3 of 5 runs: the seen estimate can end
exactly where the gap starts. Dating the waiver by the seen estimate was rejected without a run. That
estimate is usually last published 45 s after the onset, and the onsets just after a strong source's
arrival cannot be excluded, so the region would stay `undecided`. Revoking for every step up undid an
acceptance whose estimate was refitted from 4.2 to 6.6 cps, within its errors, as it was sent. Such an
incident now sounds, and the acceptance stays.

**Cost.** About 5 bytes in an acceptance, and 1 to 5 in each report. A second incident in the circle needs
its own acceptance. Stored acceptances have no limit, and keep their meaning.

**Tests.** `tests/engine/test_acceptances.py`; in `tests/desk/test_acceptances.py`,
`test_it_names_the_evidence_that_was_seen_whatever_the_desks_clock_reads` and
`test_acceptance_does_not_close_what_its_author_did_not_see`. `tests/desk/test_unseen_evidence.py` composes
seeded histories: 700 of 700 seeds pass, and 26 of its 60 fail with a circle dated by the click.
