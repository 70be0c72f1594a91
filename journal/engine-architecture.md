# Engine architecture: stateless tests over rings

## Problem

The engine must score a region-second in under 50 us, accept readings minutes late, never learn a source, restart from a
few kB, and give the same answer live and offline. The prototype's innovations form keeps a score and an information sum
per onset and detector. Each of those needs is then a special case of a recursion.

## Options

1. **Innovations with signatures per onset** (not built). It is exact, but a late reading or an accepted source changes
   every sum after it. On paper the only information that it has over option 2 is the slope of the excess inside a window:
   in a 60 s window that slope is measured to 2.4 cps against a prior of 0.6, so it is worth nearly nothing.
2. **Rings and stateless windows** (chosen). The rings hold 1,536 s of counts and, per 8 s block, the filter's state. A
   window compares its readings with the state before it. Unlearning a source, a late reading and a quarantine are one
   operation: change the inputs and move the filter's cursor back. It costs 3.8 MB a region.

The per-second work is a Numba screen. The rare, intricate work (present test, fit, tracking) is NumPy, at 1 to 5 ms a call.

## Speed

One region of 179 slots, on a loaded machine: adding a block to a window 0.08 us, finishing a window 0.19 us, learning a
block 6.6 us, and searching a window for a peak 2.8 us. About 7 windows are searched a second, so the search was two thirds
of the kernel's 29 us. It visits only cells next to a detector above a seed level. Raising that level from 1.5 to 2 sigmas
cuts the visited cells to a third. The absent test keeps each cell's evidence and renews only what is about to expire.

With everything, `replay` of 20,000 quiet detectors for 2,400 s (600 s of calibration) took 12.4 to 14.1 CPU-s, start-up
included. Single precision in the present test's largest product gave no gain that the noise of that machine let me see. A
live leader takes 65 us a second and a follower 21.

Threads were chosen over processes for `replay`: the kernels release the interpreter lock, and no worker pays for imports.
Regions run ahead alone and stop before any second that needs Python. Those seconds run in time order across regions, so
a border source gets one incident and the result does not depend on the thread count.

## Wrong guesses

* Numba's cache does not notice a change in a kernel that is called from another file. The cache name now has a digest of
  the callees and constants.
* float32 covariances went indefinite beside a source of 100,000 and gave NaN. The field is now clipped to what weather
  can do, and the covariance is repaired after each update.
* An adopted incident was refitted on the first 8 s after a restart, jumped 65 m, and its source opened a second incident.
  A refit now waits until it has enough readings.

## Open: a faint source can leak into the background over a day

In 1 of 16 trials (`gammamesh evaluate long-lived --case 3.5 --trials 16 --seed 12`) the estimate decayed from 3.5 to 1.1
and the incident closed after 18 hours, with the levels holding the rest. I did not find the cause. My guess is that a level's
variance grows under a source, and that each restart refits the offset against the level and resets the offset's error, so
that their sum is known but their split does a random walk. Storing the offsets in the state would test that.
