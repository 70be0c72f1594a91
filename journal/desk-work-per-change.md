# The desk's work for each change

**Problem.** A decision should reach 20 consoles and 200 phones within 250 ms at p99, at a port of 50,000 detectors with 750 open incidents. [The last attempt](desk-at-scale.md) ended at 490 and 325 ms.

`benchmarks/desk_port.py` is the new workload: two real desks, stand-in regions that send 20 decisions a second, passing sources whose incidents nobody answers, the screens, an event stream, a TAK server and a webhook.
The earlier measurement had neither receiver, so its figures are not comparable. The screens are programs, and the browser's drawing is left out. All figures are from a 32-core AMD EPYC machine that ran only these benchmarks.

**The limit.** A console pauses for up to 100 ms between requests, so its p99 cannot be under 100 ms plus a commit. The screens make about 400 requests a second, and each costs about 1 ms in uvicorn and FastAPI, which is 0.4 cores.
The radio link and the incidents need about 0.15 more.

## The result: phones meet the target, and consoles just miss it

Three runs of 60 s, seeds 6850300 to 6850302, with both versions running at the same time. Each run has about 24,000 console samples, and 2,300 of phones (850 with known sources).

| ms | Consoles p50 | Consoles p99 | Phones p50 | Phones p99 | Cores |
|---|---|---|---|---|---|
| 0.5.0 | 251, 268, 170 | 1,287, 1,185, 587 | 186, 186, 116 | 816, 666, 354 | 0.98 to 1.00 |
| Now | 74, 77, 67 | 304, 269, 264 | 24, 31, 16 | 195, 176, 159 | 0.76 to 0.84 |
| Now, with 100 standing known sources | 86, 80, 66 | 390, 595, 285 | 33, 38, 17 | 198, 574, 158 | 0.76 to 0.86 |

In the second run the machine waited 45 s for its host's processors. An earlier set, seeds 6850200 to 6850202, gave 0.5.0 a p99 of 576 to 638 ms for consoles, and 337 to 397 ms for phones.
Each run includes the escalation of all 750 initial incidents at once, with their notifications.

## Each change, on top of the one before

Three runs of 25 s, seeds 6850100 to 6850102, with nine configurations at once. In the first run the machine waited 457 s for its host, so only the other two compare well. The p99 is too noisy to rank neighboring rows.

| ms | Consoles p50 | Consoles p99 | Phones p50 | Cores, last two runs |
|---|---|---|---|---|
| 0.5.0, in alternate runs with less beside it | 317, 263, 246 | 715, 555, 626 | 229, 190, 177 | 0.99 |
| The fixes since 0.5.0, with [the poll budget](bug-overloaded-desk.md) | 749, 288, 270 | 1,486, 663, 784 | 490, 192, 199 | 0.99 |
| Waiting writers share one commit. Each had its own, and a decision waited behind all. | 517, 229, 222 | 1,214, 691, 483 | 347, 155, 149 | 0.99 |
| Notifications are stored 16 at a time, new incidents first, and updates are 0.1 s apart. | 454, 176, 153 | 2,065, 452, 835 | 329, 107, 95 | 0.98 |
| Only the TAK markers that are due are built, 16 in a turn. | 327, 106, 112 | 1,270, 641, 350 | 244, 60, 60 | 0.96 |
| Status records are rebuilt in rotation, and expire one by one. | 332, 91, 91 | 762, 253, 349 | 240, 50, 49 | 0.94 |
| The overview is paced, its answers are shared, and only changed conditions and health are rebuilt. | 316, 83, 77 | 1,031, 279, 244 | 198, 39, 35 | 0.88 |
| A decision wakes only its incident's phones, and the order by danger is kept between overviews. | 252, 63, 66 | 642, 191, 270 | 172, 26, 26 | 0.82 |

So the fixes since 0.5.0 had cost about a tenth of the median, which these runs cannot tell from their greater load. Reading the token in one dependency, not two, was not timed by itself.

**Known sources** were the worst case, and no benchmark had any. Each decision rebuilt every explained incident, and each of those tested every registration and counted every incident of the hour.
With 100 standing ones, 0.5.0 had a median of 7.8 to 8.0 s to the consoles, and in two runs 396 and 500 of its 500 regions were unconfirmed. With all other changes, the benchmark did not finish within 75 s.
A match now has the time at which it can next change, and incidents affect each other only through a known source whose rectangle both touch. The medians were then 288, 72 and 62 ms.

**Escalations.** With runs of 60 s in place of 25, the consoles' p99 rose to 503 to 660 ms, no better than 0.5.0's. All initial incidents escalated in one turn. At 8 in an update, it is 264 to 304 ms.
The price is that the last of 750 alarms that are due together escalates about 10 s late.

## What failed

- The shared commit first lost a record: of two with one id, the later replaced the earlier in the unwritten rows. `test_reused_keys.py` caught it. The first row now stands, as in the database.
- The phones' answers without news first waited in a lock. A new estimate then waited with them, and the p99 was 1.7 s. News now leaves the queue.
- The overview's pause first followed its last build, so one collection made it ten times as long. It follows the shortest of three.

## What stands in the way

Half of the main thread's time is the HTTP stack, and no function of the desk has over 4%. One pushed stream would remove most of that and the console's pause, but a slow client would then show buffered, old data as current, which a long poll cannot.
Young collections of 45 to 66 ms occur every 10 s. A lower threshold would promote each waiting request to the old generation; I did not try it. Health and conditions are incremental, but each overview still lists every region and every incident's id.
