# The halo's answers fill the radios that lose its updates

**Found by** independent tests of the system's limits and of its core.

**Symptom.** At 10% loss in traffic, 1 to 3 kB waited in each node's queue, leaders spent their air time on neighbors, and those got under half of the halo's counts. Restarted replicas added sessions and requests during their catch-up.

**Cause.** Every replica that lost an update got a reliable copy of the whole state, so loss added load, and the load delayed the answers and repeated the requests.

**Fix.** The sender's next broadcast answers all requests, within a budget. A restarted replica neither sends the halo nor requests history before it is ready. [The design](halo-updates.md) has the options, the failed first budget and the figures.

**Cost.** A neighbor gets a new estimate of a known incident up to 9 s later, and of a relayed one 10 s. A new or ended incident is sent at once. A loaded sender delays the counts by 0.5 s on average.

**Tests.** `tests/region/test_halo_updates.py`.
