# Among over 20 standing sources, later ones alarmed late or never (fixed)

**Found by** an independent test of the core, with `replay` and on a live cluster.

**How it showed.** Thirty sources of 10 cps arrived in one region, 9 s apart. On 2 of 3 seeds, one of the last ten had no incident after 200 s, or took 140 s.

**Cause.** A source 40 to 50 m from a known one is masked, so only [the scene](scene-fit.md) can add it. Two limits kept it from that:

- The budget of 4 fits a second was spent after ten sources, on revisions of those that were known. No revision runs on the last 200 fits, and a source is not added before its first
  revision. So new ones waited for up to 285 s.
- A scene had at most 24 components, so no birth was tried after that.

**Fix.** The limit of 24 applies to the components that one move refits. Revisions that can give no rise its track leave 1,000 of the 2,000 spare fits. The budget is at least one fit
a second for each track. [Cheaper revisions](scene-search-cpu.md) came with the same change.

**What failed.** The tester and I both expected the limit of components to be the cause. With it lifted, the reserve, and revisions at less than half of their cost, the same source was
still missed: the budget then lasted for 23 sources. A refund for each new track was rejected on paper, because the budget exists to stop a loop that ends and adds one track.

**Cost.** Such a region may use a fit a second for each of its tracks. The script's 520 s took 56 CPU-s, against 49 before (one run each, on a loaded machine). That is most of a
node with an eighth of a core, which would then fall behind and shorten its searches. That was not run live.

**Open.** Two sources within about 0.7 spacings are still one incident. A point with over 24 components within 4 spacings gets no further one from the scene; the classifier has no limit.

**Tests.** `tests/engine/test_many_sources.py`, and two in `tests/engine/internals/scene/test_search.py`: a birth beside 24 components, and the order of revisions on a small budget.
At bbd03b66 the script passes on its default seed, on 6500221, on 6830300 and with `--control`, with delays of 4 to 17 s.
