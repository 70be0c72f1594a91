# What became of each bug that was listed against 0.5.0

The ids are those of the independent tests of 0.5.0. TC, TL, TO, TF and TE are later finds, by tests of the core, the clients, the tools, the desk's fixes and the engine's fixes.
The [known issues](../docs/known-issues.md) describe what is open. No bug has been shown to be impossible to fix.

| Area | Fixed | Partly fixed | Not reached, or failed |
|---|---|---|---|
| The engine | EN1 to EN3, EN5, LI2, KE2, KE16, KE40, RE1, RE2, CO4, CO5, HW1, KS15, TC2, TO1, TE1 to TE4 | EN4, HW5 to HW7, KE1, KE3 to KE6, KE10, KE11 | KE7 to KE9, KE12 to KE15, KE17 to KE39, KE41 to KE49, HW2, HW3, PR8, TE5 |
| Regions and clocks | CO1, CO2, RG1, RG2, RE3, OP3, LI1, CL6, KS18, KS23, TC1 | KS1, KS2, KS4 to KS6, KS8, KS10, KS20, RG3 | KS3, KS7, KS9, KS11 to KS14, KS17, KS19, KS21, KS22, KS24 to KS36, KS46, RG4, CO3, HW4 |
| The desk | CL1 to CL5, CL7, CL9, RV1 to RV5, RV7, RV8, FI3, FI4, KS16, KS39, KS41, KS43, TL1 to TL3, TL5 to TL8, TO3, TO4, TF4, TF5 | OP2, KS40, KS47, TF1 | KS37, KS38, KS44, KS45, KS48, KS49, TF3 |
| The console | UI1 to UI4, UI7 to UI11, UI13, UI16 to UI19, UI21 to UI25 | UI14, UI15, UI20, UI26 | UI5, UI6, UI12 |
| Spectra and instruments | FI1, FI6, FI7, FI13, RV6, RV9, CL8, PR1, PR2, PR4, PR5, TL4 | | KS42, KS51 |
| Tools and files | OP1, OP4 to OP6, FI2, FI5, FI8, FI9, FI11, FI12, PR3, PR6, PR7, TF2, TO2, TO5 | FI10 | KS50, KS52 |
| Loosened checks | WT1 to WT3, WT5 to WT12, WT14 to WT16, WT18, WT20, WT21 | WT4, WT13, WT17, WT19 | |

The product still fails the [restored forms](restored-checks.md) of WT10 to WT12 and WT17. PR2 was tested on an equivalent spectrum, KS18 only through the case of LI2, and KS16 only with stand-in regions.
HW1's workload is not available, so its four causes were found with our own outages. [One new loss of data](bug-rollback-hides-resume.md) is open.

| Partly fixed | What is left |
|---|---|
| EN4, HW7 | A faint or moving source behind walls reads too weak. |
| HW5 | After a `resume`, a standing source has a second id, which the desk joins to the first. A past passage can omit readings. |
| HW6 | The independent model of gate roads is not available, so only our own roads were tested. |
| KE1, KE3 | Weak evidence has no position, and the rate of false `clear` is not shown. |
| KE4 to KE6 | [About 8% of sources in rain](closing-the-alarm-test.md) still have no alarm in 15 minutes. The gain on fresh seeds is not significant. |
| KE10, KE11 | [Some ids are still shared](incident-identity.md), and threats beside traffic are still missed. |
| KS1, KS2, KS4, KS8 | [A storm still fills the busiest radios](entries-under-loss.md), and `storm_collapse.py` still fails. |
| KS5, KS6, RG3 | [A snapshot is slow on a full radio](catch-up-from-all-peers.md), a failover during a catch-up takes 12 s, and restarts in turn leave no quorum for a third of the time. |
| KS10 | A large package can still need a second request. |
| KS20 | One seed with two restarts in rain failed when it was last run. |
| KS40 | A desk with too little CPU leaves its event stream silent for 2 to 3 s. |
| OP2, TF1 | A desk of 0.4.0 gets no records from an upgraded one. The upgrade ends all sessions and patrol links. |
| KS47 | Only the console's retry is fixed. |
| FI10 | `up` still holds a whole calibration in memory. |
