# Defaults that cannot harm a deployment

## Emulated loss

Every process applied the plan's `loss_fraction`, 0.02 by default, to real frames.

| Option | Why not, or why |
|---|---|
| Default to 0 | Plans that were already installed store 0.02, and would keep dropping. |
| A flag in the plan | The same plan serves `up` and a restart by hand; the field would still contain the code. |
| No channel in the field's host; `--control` loads the simulator's subclass | Chosen. No file can make a deployment drop a frame. |

The arrival delay of 20 to 50 ms stays in the link layer, with the rate limit. A `plan --local` trial
now has no loss either.

## The kernel cache

An empty index file, as power loss leaves it, raised at every start, and a user with no writable cache
directory could not import the package. Deleting the cache after an exception was rejected: damage
inside a data file can reach LLVM without one. A fallback cache under `/tmp` was rejected because the
files are pickles. Each entry now carries a checksum and its own key, and anything else is a miss. The
price is the use of Numba's private cache classes, which `.ci/check-lowest` and the locked version both
exercise.

## Lower bounds

`.ci/check-lowest` installs each bound exactly. Its first run, with NumPy and typer already raised,
found a third wrong bound: the desk imports a name that prometheus-client 0.20 lacks. The bounds are
versions that work, not the lowest that might.

## Resuming a released directory

The digest of an `up` directory covered the encoded configuration, so adding any key would have refused
every earlier directory. It now covers the bytes that the directory's own plan stored, and the decoded
configurations are compared.
