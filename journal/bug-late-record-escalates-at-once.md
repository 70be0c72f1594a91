# A late record from a cut-off desk escalated at once

**Found by** the design of the operator records.

**How it showed.** A Threat that was recorded an hour earlier at a cut-off desk made a quiet incident escalate on
arrival, before it had sounded.

**Cause.** `attention_at` was the time of the record.

**Fix.** If a record makes an incident sound at a running desk, that alarm starts at its arrival. After a restart it
is derived as before, which can only escalate sooner.

**Tests.** `tests/desk/test_incidents.py`: `test_an_old_record_from_a_cut_off_desk_sounds_before_it_escalates`.
