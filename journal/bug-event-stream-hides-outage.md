# A lagging desk sent no status to a reader that was ahead

**Found by** a second independent check of the clients.

**How it showed.** A reader moved to a cut-off desk that lacked one decision. It got only heartbeats, so
its last status stayed `clear`.

**Cause.** A status was sent only at equal sequences.

**Fix.** Such a region is `undecided` at the reader's own sequence. Heartbeats now follow a deadline,
since decisions that the reader already had restarted their timer.

**Cost.** None measured.

**Tests.** `tests/desk/test_decision_api.py`:
`test_stream_of_a_lagging_desk_skips_older_decisions_and_statuses`. The heartbeat's deadline has no test.
