# Keeping the console current and smooth

## Transport

The console needs ages that tick and a connection that is provably alive, not only decisions. It
long-polls one overview document, which returns at once on a change and otherwise after 1 s. Each
answer is complete, so there is no delta to miss, and 4 s without one blanks every verdict. A paused
desk keeps its sockets open, so only that timeout can notice it; the live test pauses one.
`EventSource` cannot send a bearer header, which would have put the token into URLs.

The price is bytes: 24 kB per answer at 200 regions and 160 kB at 2,000, encoded once for all
consoles. In a burst of decisions a console polls at most every 100 ms. The first value, 200 ms, left
too little of the 250 ms budget.

At first each decision rebuilt every region's status. Patching only the regions whose sequence
changed, by itself (2,000 regions, CPU per overview, medians of 30, alternating): 12.0, 11.6 and
12.0 ms before; 2.4, 2.2 and 2.5 ms after.

## Panning

20,000 detectors, 1920 x 1080, Chromium without a GPU, 120 frames, three alternating runs:

| Design | CPU per frame | Frame p50 / p95 | Idle cores |
|---|---|---|---|
| Draw every layer in every frame | 37.8, 37.8, 37.8 ms | 33 / 50 ms | 0.10 to 0.13 |
| Copy a cached image with 256 px of overscan | 8.3, 7.8, 6.9 ms | 16.7 / 16.7 ms | 0.04 to 0.08 |

I had guessed that 20,000 whole-pixel rectangles would fit a frame. The cached image is repainted when
a verdict changes or the view leaves it, so a long drag has one slow frame every 256 px, and the
benchmark's short strokes do not show those. WebGL was not tried: control-room thin clients often have
no usable GPU.

With 50 unacknowledged incidents and 10 updates a second, a frame took 63, 61 and 41 ms of CPU.
Letting only the three most urgent markers pulse gave 31, 30 and 29 ms. Also postponing the side
panel's updates during a pan gave 28, 27 and 28 ms, too little for a stale panel, so it was dropped.

## What the screenshots showed

* Dotted slow cells could not be told from detectors. A faint flat tint replaced them, and had a
  contrast of only 1.10:1. Covered, slow and blind cells are now 3:1 apart. Painted nearly opaque at
  that lightness they would hide tiles and outlines, so they are blended with `screen`. The price is a
  busier map, and a mostly blind region is bright.
* Floating toolbars covered the map's top row once the exercise report had a line; they are docked.
* With reduced motion, the pulse around a new alarm stood still and looked like a second 95% circle.
* An incident's label covered the very detector that its text names.
* "Not yet" for a dead region and for one that is still gathering evidence looked the same. The
  first now reads "unwatched" and has its own color, texture and sound.
* The desk computes cell classes itself, so that they cost no radio bytes. From the mean background
  alone it drew 2 to 5 points more covered area than the regions reported when dry, and in a shower
  about a third (by eye) against a reported 3%. It now demotes its least sensitive cells until the
  shares agree; which cells are slow remains an estimate.
