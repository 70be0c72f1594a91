# Compiling the kernels on all cores

**Problem.** An upgrade outdates Numba's cache, and a node then compiled at its start, on one core, with its region short of a
replica: 99 s on a server at 0.4.0, and an estimated 13 minutes at an eighth of a core. Nearly all of it was one job, the engine's warm-up,
because only a call shows with which types a kernel is needed.

| Option | Verdict |
|---|---|
| Several processes run the warm-up, and share the cache | Each needs the same kernel next, so they wait or repeat the work. Not built. |
| Declare each kernel's signature, or keep a list of them | A stale list silently compiles in series again. Not built. |
| Run the warm-up in Python, record the types, then compile in parallel | The Python run alone took 18 CPU-s, in series, before any compilation. |
| **Run a missing kernel in Python while a worker compiles it** | Chosen: no list, and hot kernels become fast as soon as they are cached. |

**Result.** One run each, on four cores that other work also used: 124 s in series, and 78 s in parallel. The parallel run took 186 CPU-s,
of which 22 were the interpreting process. Each worker compiles Numba's own helpers and shared callees again. A last warm-up in one process
compiles whatever was missed; it found nothing.

**What failed.** The first version was no faster. Numba passes variadic arguments to its fallback as one tuple, the warm-up raised after 3 s,
and the last pass silently did all the work. The test therefore has a variadic kernel and a default argument, and counts cache misses.

**A first start could fail.** On 1 of 97 fresh machines, the last warm-up raised a typing error for `np.empty`. The kernel has two signatures, so two workers probably
overwrote each other's entry in its index. The interpreting process then compiled it with `Dispatcher.compile` still replaced, which broke Numba's own overloads, and Numba
remembers such a failure. The replacement is now lifted for that call. A test that loses the entry gave the same error before the change.

**Limit.** It replaces `Dispatcher.compile` in that one process, so it depends on Numba's internals, as the cache already does.
