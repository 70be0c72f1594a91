# The console moved a finished run to the present

**Found by** an independent test of files and reports (FI3, FI4).

**How it showed.** A package that was written through `console`, or after a resumed `up`, dated its readings after its alarm. At the
second opening, a report counted the run's incidents as operations.

**Cause.** Site time stands still between runs, but one linear clock converted all of it. `console` also started its desk as a drill on a
real site, which stored the end of the simulation, and the next console's clock put that before the incident.

**Fix.** A `SiteClock` has the clock of the run before it, which converts earlier times, also in the browser. `console` starts its desk as a simulated site.

**Not fixed.** A run that an earlier release resumed has only its last clock.

**Cost.** `clock.json` and `cluster.json` have the field `previous`, and `/api/site` has `clock`.

**Tests.** `tests/desk/test_finished_run.py`, `tests/desk/console/test_earlier_run.py`.
