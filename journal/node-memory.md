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

## What is left

Numba and its type registries are about 50 MB of every node, and the resident size stays at
110 to 120 MB. Getting below that needs the kernels compiled ahead of time, and so a C toolchain at install
time or binary wheels.
