# A kernel cache could crash every process that loaded it

Found by the work on false `clear`, whose tests ended in SIGSEGV until the cache was deleted. A node would have too.

## Cause

A symbol has a function's name, argument types and serial number in its process. In the bad cache, the `argsort` of
`_measure_ring` and the sorts of 19 other cache files were all `run_quicksort`, number 58, from different processes. The linker
took one for all. The first guesses, a race between writers and sources that changed during compilation, were wrong: two
processes in turn suffice.

## Fix

Each compilation continues from a hash of the last number and the kernel's identity. Numba has no public setting for that.
A random start worked too, but the model package may import no randomness.

## Test

`test_kernels_of_different_processes_share_no_symbol` in `tests/installation/test_kernel_cache.py`. Without the fix, `argsort`
returns the bits of the sorted values.
