# Failed replicas accumulate while a disk is full

**Found by** the independent check of the core, from the code.

**Cause.** A node with a failing disk builds all its replicas anew every 5 s. A replica is a reference cycle that holds large
arrays, and the process collects its oldest generation only after tens of millions of allocations.

**Fix.** The node collects garbage after each storage failure.

**Cost.** One collection every 5 s, while the node is silent anyway.

**Test.** `test_retries_on_a_full_disk_free_the_failed_replicas` in `tests/runtime/test_node_storage_failure.py`.
