# When an id continues

## Problem

An id carries an operator's response, so a source that takes another's id may not sound. In 19 `working-port` seeds from 6300000, 19 of 149 threats shared an id.
Each was traced:

| How the id passed | Fix |
|---|---|
| A rise beside a settled source shifted its estimate, and counted as its move. | If the source also gained strength, the rise gets a track of its own. |
| A new track at the place of an ended one took its id at any strength, such as 3.8 cps after 34. | `is_same_source` requires place, time and strength. |
| A standing track continued a moving source that was lost a minute or two before. | It needs 4 nats more once it has stood for long enough to tell. |
| A faint settled source's path jumped 75 to 105 m to one that passed. | The path's speed must explain the distance, and the first place must be empty. |
| A moving track slid onto a standing source, or the reverse. | Each estimate is tested against the incident's established record. If it fails, the track opens a new incident. |

## Options

| Option | Result |
|---|---|
| 5 nats for every standing track | The 19 fell to 7. But a moving source is first fitted as standing, so one that was hidden for 25 or 40 s got a second id. Its odds were 3.9 and 2.8 nats. |
| 4 nats more after 8 s of standing | A walker of 4.2 cps who was found again after 114 s got a second id: in 19 s she had not left her circle. The time now depends on the lost source's speed. |
| A new id for any standing estimate that jumps by a spacing | Two recorded seeds got second ids from one poor fit. The desk sounds for such a jump anyway, so the limit is 1.75 spacings. |
| A record is established 45 s after its onset | An onset in an outage made a first estimate of 35 cps, for 3.5, the reference. It is now 45 s after the track was found. |
| A strength test for every moving track | In rain, a standing source was fitted as moving with 0.2 cps, and got a second id. Within 0.7 spacings of where it stood, a source keeps its id. |
| A source is settled 45 s after its onset | The first fit of a slow, faint walker spans its drift, so its path passed for a jump. It is now 45 s after it was found. |
| Any located record becomes the reference | One of 6 to 41 cps led a track from 60 cps to 5. Its bounds must now be within a factor of 4. |
| Require a path to beat the old source plus a new one, in one joint fit | Not tried. It would keep the first source listed where the last rule above only renames the track. |

## Result

12 fresh `working-port` seeds from 6300100. The new engine also has the other fixes of this round, and lacks the two corrections above the table's last row.

| | 8e54bb63 | New |
|---|---|---|
| Threats that share an id, of 94 (95% bounds) | 6 (2.4 to 13%) | 3 (0.7 to 9%) |
| Sources with an extra id, of 160 | 9 | 10 |
| Threats that alarm in 90 s and 25 m, of 96 | 87 | 88 |
| Threats missed | 3 | 4 |

None of these differences is significant, and the aim of 1% is not reached.

## Sources that follow a lost one

A port has too few such pairs for a rate, so they were drawn directly: a source of 6 to 40 cps at 1.4 to 6 m/s, and a second one of 0.55 to 1.8 times its strength.

| Option | Result |
|---|---|
| A higher threshold for all continuations | Not adopted. Wrong pairs had 1.6 to 6.4 nats and right ones 2.9 to 8.4. |
| No continuation once the course leads out of the site | Adopted, but in 10 of 22 shared ids one path had turned around beyond the detectors. A track that drives back in therefore gets a new id too. |
| A source that detectors would have seen must keep its course and speed | It lost a source that parks on its course, which a test requires. It may now stop after a third of the gap. |
| A refit that moves a located source by over two spacings must explain it as its fringe | Adopted. In a port, a new source of 3.5 cps had jumped 190 m to a patient, and was unlisted for over 100 s. |

160 fresh seeds from 6873000. A pair counts if both sources were listed.

| Pairs with one id | 52a4625e | New |
|---|---|---|
| A vehicle enters where another has just left | 34 of 39 | 3 of 39 |
| A source appears near one that vanished 15 to 120 s before | 12 of 40 | 6 of 40 |
| The same, but it moves | 21 of 39 | 14 of 39 |
| One source that is hidden for 8 to 45 s, and should keep its id | 37 of 37 | 36 of 37 |

A source that turns unseen behind shielding, or leaves the site and returns, now gets a second id.

## Still open

A faint source that arrives within a lost walker's reach, and is found within seconds, takes that id (`tests/engine/test_ids_beside_movers.py`). So does a source that
passes with a similar strength just as a settled one leaves. The counts of those seconds fit one source as well as two.
