# A further source beside a known one was silent

**Found by** the independent check of the clients.

**How it showed.** 60 cps arrived 10 m from 100 cps that were registered as one source of up to 200 cps. The region published
the rise, and the incident stayed `explained`.

**Cause.** The limits of a known source ignored `risen_s`.

**Fix.** Each further rise at a source that has stood for 10 s counts toward `source_count`.

**Cost.** The counts cannot tell a further source from a step up of the known one, so such a step sounds too, even within the
strength limit. A higher `source_count` allows for it.

**Test.** `test_each_further_rise_at_a_known_source_counts_as_a_source`.
