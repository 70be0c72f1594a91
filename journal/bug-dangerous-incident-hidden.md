# The most dangerous incident was on neither the banner nor the list

**Found by** an independent test of the console (UI1, UI2).

**How it showed.** With 35 escalated sources of 12 to 21 cps, an acknowledged one of 2,100 cps was 36th, and the list has 30. Its card left the list at the acknowledgement, so the next click
hit another. A patient of 21 cps headed the banner before plutonium of 12 cps.

**Cause.** The order was by response first, and ignored the class.

**Fix.** The order uses only what says something about danger: an operator's Threat, an explanation, the class and the peak strength. A source without a class ranks with the industrial ones,
because a strong new source would otherwise wait below every weak one that has been classified. The banner's lines show what the order alone would hide: the first alarm that sounds, a Threat's too, and
the first present source if the headline is a lost one. A console at a lagging desk also moved that desk's incidents to the top, and no longer does.

**Cost.** A new weak alarm is a line under the headline, and no longer the headline itself.

**Tests.** `tests/desk/test_incident_order.py`, and `test_the_strongest_source_leads_before_35_that_sound`.
