# An alarm that is restated after a clock correction fails its audit

**Found by** the independent check of the core.

**Symptom.** With an alarm open, all node clocks are an hour ahead and are corrected. The next `evidence_gap` decision dates the
batches from before the fault an hour early, and `audit` reports them as missing.

**Cause.** A decision has one `time_correction_s` for all its times, also those from before the correction began. The audit read
the batches under it. That fails for halo readings, which are in site time, and wherever the shifted seconds are negative.

**Fix.** A citation names the decision that first made it, and the audit reads it under that decision's correction.

**The shown seconds.** The restated `batches` and `first_s` still showed log time less the new correction. I had taken that for unfixable,
because the manual said that adding `time_correction_s` to any time gives log time. But a reader needs the seconds at which the counts are served.

| Option | Why not, or why |
|---|---|
| Keep a citation's seconds as first published | Wrong if they were published under the wrong time: those readings have been re-dated since. |
| One correction for each citation | Wrong for a citation that spans a step back, as at the first synchronization of fast clocks. |
| The decision logs the corrections that began after its sources' onsets | Chosen. It is exact for each second, and a decision without such a step keeps its bytes. |

Inside the program, sources and citations stay under the one correction, so the engine, the checksum and the audit are unchanged. Only
`batches` and the JSON record are converted. Decisions that are already stored keep what they published, and `export` adds `corrected_batches` to them.

**Cost.** The audit reads each cited earlier decision.

**Tests.** `test_an_alarm_that_is_restated_after_a_correction_*`, `test_export_dates_*` and `test_batches_have_the_site_seconds_*` in
`tests/region/test_corrected_time.py`.
