# Moving sources are subtracted

## Problem

0.4.0 masked a moving source: each page of its passage gave every detector a variance of four times the squared excess that the source could
have added. One patient of 20 cps hid a target source 70 m away until she had left. On `beside-mover`, 30 of 96 targets alarmed within 90 s and 25 m,
against 67 for an oracle that must fit the mover too. A standing source of 10 cps that arrived with a moving one took over 90 s on 5 of 110 seeds,
because its own counts widened the mask. Narrowing the mask ended a parked source on 4 of 362 sites, and was undone.

## Options

| Option | Result |
|---|---|
| A separate trial monitor: spline paths and standing sources in one fit, which also alarms | 418 of 720 timely, against 208 for 0.4.0. It has no rain, stacks or gaps, and 11 of 90 faulty detectors alarmed (2). |
| A path as a term of the standing scene's solver | Not built. That solver holds bins x bins x slots of information, which is 7 MB at 80 bins, for every step of every fit. |
| Paths as a block of their own, subtracted in `History`; the standing tests alarm on what is left (chosen) | 66 of 96 on the tuning seeds of `beside-mover`, with every rival of the standing tests still in force. |
