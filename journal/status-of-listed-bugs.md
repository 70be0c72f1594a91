# What became of each bug that was listed against 0.5.0

The ids are those of the independent tests of 0.5.0. TC, TL, TO, TF and TE are later finds, by tests of the core, the clients, the tools, the desk's fixes and the engine's fixes.
The [known issues](../docs/known-issues.md) describe what is open. No bug has been shown to be impossible to fix.

| Area | Fixed | Partly fixed | Not reached |
|---|---|---|---|
| The engine | EN1, EN5, LI2, KE40, RE1, RE2, CO4, KE16, TO1, TE1 to TE4 | EN2, EN3, EN4, HW6, HW7, KE1, KE2, KE3, KE10 | KE4 to KE9, KE11 to KE15, KE17 to KE39, KE41 to KE49, CO5, HW1 to HW3, HW5, PR8, FI5, TC2, TE5 |
| Regions and clocks | CO1, CO2, RG1, RG2, OP3, KS18, KS23 | LI1, KS20 | KS1 to KS17, KS19, KS21, KS22, KS24 to KS36, KS46, RG3, RG4, RE3, CO3, CL6, HW4, TC1 |
| The desk | CL1 to CL5, CL7, RV1 to RV5, RV7, KS39, KS41, KS43, TL1, TL2, TL5 to TL8, TO4, TF4, TF5 | OP2, KS47, TF1 | CL9, RV8, KS37, KS38, KS40, KS44, KS45, KS48, KS49, FI3, FI4, TL3, TO3, TF3 |
| The console | UI1 to UI4, UI7 to UI11, UI13, UI16 to UI19, UI21 to UI25 | UI14, UI15, UI20, UI26 | UI5, UI6, UI12 |
| Spectra and instruments | FI1, FI6, FI7, FI13, RV6, RV9, CL8, PR1, PR2, PR5 | | KS42, KS51, PR4, TL4 |
| Tools and files | OP1, OP4, OP5, OP6, FI8, FI9, FI11, FI12, PR3, PR6, TF2 | | FI2, FI10, KS50, KS52, PR7, TO2, TO5 |
| Loosened checks | WT1 to WT3, WT5 to WT12, WT14 to WT16, WT18, WT20, WT21 | WT4, WT13, WT17, WT19 | |

The product still fails the [restored forms](restored-checks.md) of WT7 to WT12 and WT17. PR2 was tested on an equivalent spectrum, and KS18 only through the case of LI2.

| Partly fixed | What is left |
|---|---|
| EN2, EN4, HW7 | A source that lifts one detector by less than its level can be `clear`. A faint or moving source behind walls reads too weak. |
| EN3 | The ghost is gone, but the backfill can still open a second incident. |
| HW6 | The independent model of gate roads is not available, so only our own roads were tested. |
| KE1 to KE3 | Weak evidence has no position, and the rate of false `clear` is not shown. KE2 is open in rain: the [rule that fixed it](waived-cells.md) left too little `clear` for an existing test, and was undone. |
| KE10 | [Some ids are still shared](incident-identity.md). |
| LI1 | The event stream delivers an alarm only after the backlog. That took 80, 103 and 135 s on three seeds, where 90 s are promised. |
| KS20 | One seed with two restarts in rain still fails. |
| OP2, TF1 | A desk of 0.4.0 gets no records from an upgraded one. The upgrade ends all sessions and patrol links. |
| KS47 | Only the console's retry is fixed. |
