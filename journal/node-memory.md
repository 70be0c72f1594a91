# Memory and start-up of node processes

## Problem

A single-replica node should need at most 100 MB. The first one had 205 MB resident, of which 82 MB
were private. Starting 600 of them took 132 s on a busy machine, and 51 GB.

## Where it goes

| Step | Resident (MiB) | Anonymous (MiB) |
|---|---|---|
| Python, NumPy and the command line | 35 | 18 |
| `import numba` | 126 | 40 |
| The node's modules | 140 | 47 |
| Loading the cached kernels | 194 | 77 |

83 MiB of the resident size are clean pages of LLVM's shared library, which the node needs only to
load its kernels. The replica itself is under 5 MB.

## Changes

| Change | Gain by itself |
|---|---|
| Hide SciPy's BLAS from Numba while kernels load | 8 MiB anonymous, 14 MiB resident, 0.2 s |
| Unmap LLVM's clean pages afterwards | 81 MiB resident. It lowers neither the peak nor private memory: the pages stay in the page cache, where they are the first to be reclaimed. |
| The launcher forks all nodes from one loaded interpreter | 616 processes are ready in 7 s instead of 132 s (the second figure on a busier machine), and share most of the anonymous pages |

The forking interpreter is separate from the launcher, which holds every key of the site.
`multiprocessing`'s fork server was not used: it keeps two descriptors per child in the parent, more
than the usual limit of 1,024 for 600 nodes. A restarted or deployed node starts on its own.

A simulated day showed the leader at 140 MB against the followers' 110 MB. The warm-up had stopped
reaching one kernel, so leaders loaded it on the event loop and mapped LLVM again. With the warm-up
fixed, the largest of 600 nodes had 117 MB.

## The compiler's modules

By 4041f5fa a node had grown to 200 MB. Loading its 102 kernels added 61 MiB of anonymous memory, but
their machine code is only 2.5 MB. For each cached kernel, Numba also parses the LLVM module and keeps
it, in case a caller is compiled later. Measured in one process after the warm-up, once each:

| Change, each on top of the previous | Resident (MiB) | Anonymous (MiB) | CPU until loaded (s) |
|---|---|---|---|
| None | 194 | 149 | 3.2 |
| Drop each module after it is parsed, and the type annotations | 150 | 105 | 3.8 |
| Never parse it. The cache holds the symbols' names, and the module compressed until a caller needs it. | 144 | 99 | 2.9 |
| Do not import the parts of Numba that only a compilation needs | 136 | 91 | 2.8 |
| The engine imports fewer SciPy packages | | 88 | |
| Unmap the clean pages of all libraries, not only LLVM's. About 24 MiB return as the node runs. | 93 | 88 | |

A live node with one replica then had 130 MB, against 200 MB before and a target of 120.
`malloc_trim` gained 1 to 2 MiB more, and was not kept. Hiding BLAS is gone: a kernel now uses it.

The first version failed on an old cache entry. A kernel's stamp covered the modules that its own module
imports, and one kernel's module does not import the cache. The stamp now always covers the cache's module.

## What is left

Python, NumPy, Numba, SciPy's linear algebra and the node's own modules are 65 MiB before any kernel is
loaded. The peak during the start is still about 195 MiB, most of it clean pages of LLVM. Getting below
that needs the kernels compiled ahead of time, and so a C toolchain at install time or binary wheels.
Each further replica of a packed node takes 5 to 7 MB, of which the engine's tables are 2.2 MB from the start.
