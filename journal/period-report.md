# A report uses only what both desks have

## The problem

A month could not be reported: a threat ended as `resolved`, no cause was recorded, and no decision records an outage while it lasts. Both desks must give the same counts, also after one has lost its disk.

## Time in each status

| Option | Result |
|---|---|
| Derive it from the decisions | Wrong: a region without a majority logs nothing, and its last `clear` would cover the outage. |
| Ask Prometheus | Not every site runs one, and its retention is 15 days by default. |
| An operator record for each change | Rejected: 500 regions make about 750,000 a month, and all records stay in memory. |
| Seconds by state in buckets of 15 minutes | Rejected: a shift that starts inside a bucket gets a prorated answer. |
| **One row for each desk and hour, with an array of its changes** | Chosen. Any period is exact to the 2 s of sampling, and a month is 1,488 rows. |

The desks see different things: one may be cut off, or restarting. Adding their views would count seconds twice, and averaging them would charge a region for a desk's outage. So each region's hour comes from the desk that watched it longest.
If both desks restart within one hour, the shorter gap counts as not recorded although the other desk ran. That errs on the side of less availability.

## Incidents

An escalation and a drill were known only from a desk's own notifications, which a new disk lacks. Deriving escalations from the delay of the first response would miss an incident's later alarms,
so each desk now writes one record for each. The CSV's closing time was the arrival of the last decision, which at a refilled desk is today; it now uses the decision's own time.

The cause is optional even in the console. A required field would stand between an operator and Threat, and programs written for 0.4.0 send none. The report counts "Not stated", which makes the omission visible.

## Speed

With 15,000 incidents and 500 regions, each request takes 1.1 to 1.5 s. The command first also fetched the JSON, only to pin the period's end: 6.7 to 8.4 s in all.
The benchmark found a worse cost elsewhere. That desk took 53 s to start, because each incident outside its reporting region scanned all regions with one NumPy call each. One vectorized call leaves 14 s.
Half of the benchmark's sources are outside their region, which is more than at a real site. The rest is about 1 ms for each stored incident, so a year of a port would take minutes.

| Option for the start, with 15,000 incidents | Result |
|---|---|
| Build every incident | 15.5 s, and a further 2 s in which the announcer blocks the loop |
| Make each one cheaper | Naming the place is 45% of the profile and the assessment 20%, so at best a third of the time, and still in proportion to the history |
| Tell a closed incident by a cheap rule | Rejected: it would state the rules of `transitions.py` and of known sources a second time |
| **Store which are open, and build the rest in the background** | Chosen: 1.3 s, of which 0.9 s read the file. The history is whole 12 s later. |

The checkpoint is written every 10 s, so it can be outdated. A start therefore applies the later records and decisions through the same invalidation as a running desk, and
`test_long_history.py` compares the result with a full build. My first margin for recent decisions was an hour, which rebuilt everything after a refill; it is 5 minutes.
A search now yields every 5 ms, and ends at its `limit`: a common word took 3.6 s on the event loop, and takes 0.03 s. A time of day still needs 2 s, without blocking.

The same look at a long history found that each Threat, corrected disposition or registration rebuilt every visit that a known source had ever explained, on the event loop: 1.9 s for 2,000 visits,
just when a threat is being handled. Now only the visits that outlast the record, or one that it refers to, are rebuilt, by date or by the region's log. With the dates alone, 3 of 20 random histories of late and misdated records
kept a visit quiet that a restart sounded; with both, none of 600 did.
