# A repeating engine exception blinded its region for good

**Found by** the design of the fault containment (engine-faults.md). No real input is known to cause one, so the tests inject it.

**Symptom.** One second of readings makes the engine raise. Every rebuild on every node replays it, so the region stays at
`scoring_fault` and no later source alarms.

**Fix.** After the third failure, 6 s after the first, a replica tries the checkpoint's compact state with no readings, which is what a
snapshot gives a node with an empty archive. If that runs, the readings were the cause, and a leader logs the unscored seconds as an
`evidence_gap`. If it fails too, nothing changes, and a later rebuild still scores everything. The attempt directly follows a failed
rebuild, so a fault that has passed causes no skip. Each replica decides alone, so no format changes.

**Rejected.** A second engine beside the failed one would keep the seconds for an upgrade, but needs a second checkpoint and two
writers of one sequence, and could never say `clear`.

**Cost.** A source that existed only in the gap is missed, and the engine treats the time since its checkpoint as an outage. The
retry delay still grows, so a lasting cause leaves the region at `scoring_fault`, which pages, most of the time.

**Scoring the other seconds.** That skip left about 7 s unscored, although one entry had raised. A leader now first tries the usual rebuild without that entry's readings
and without its second, and logs only those as the gap. A later leader takes the second from the `scoring_fault` decision. A bisection would find any cause, but needs about
nine rebuilds, which is a minute on a slow node. The skip remains for causes that are not in one entry. [A fault that the checkpoint itself causes](bug-checkpoint-fault-stops-scoring.md) has a fix of its own.

**Tests.** `test_readings_that_always_raise_*`, `test_a_brief_source_just_after_*`, `test_an_incident_outlasts_*` and `test_a_source_whose_alarm_always_raises_*` in
`tests/region/test_scoring_fault.py`.
