# A second source beside an acknowledged one sounded nothing

**Found by** the experiment on revisions.

**How it showed.** 20 cps arrived 10 m from an acknowledged 100 cps. No decision followed.

**Cause.** The engine found the rise in 7 s, by the test of a new source, and refitted the source at 118 cps. But it
publishes only a change of 35%, and the desk needs 30%.

**Fix.** A track keeps the onset of such a rise, and a new one is published as `risen_s`. The desk treats a later
`risen_s` as a step up. Values within 10 s are one rise, since leaders and regions date it differently. It is in log
time, so a clock correction cannot hide the next one.

**Wrong guess.** That the counts could not show it (incident-revisions.md). The estimate cannot: its interval is 86 to
115 cps, so no threshold on estimates would do.

**Cost.** One decision for each rise, and about 5 bytes for each source of a decision with a `risen_s`.
`experiments/incident_revisions.py 3350000` prints the same before and after: 2 of 150 unchanged sources sounded again,
150 of 150 changed ones did, and 20 moving ones gave 9 further sounds. Six campaign seeds of six kinds,
with 15 sources, had no `risen_s`.

**Tests.** `tests/desk/test_second_source.py`; the codec in `tests/region/test_long_citations.py`.
