# The scene took a new source's slow drift for a second source (fixed)

**Found by** two of the project's tests, which failed once [the scene was fitted less often](scene-search-cpu.md). The ghost was older than that change.

**How it showed.** A source of 60 cps at 0.8 m/s is first taken to stand. The scene fitted its drift as a source of 3.5 cps, 40 m ahead, and added that one. If the strong track's path was then
found first, the ghost merged into it. If the ghost's was, two incidents stood for 70 s. Which came first depended on the seconds in which each was retested.

**Cause.** No component moves, so motion was no rival of a second source.

**Fix.** For 45 s after a stronger neighbor has arrived, a source is not confirmed while that neighbor's steady drift, in a linear fit, beats it or any other later component without a track.
The second part was needed for a walker at 1.6 m/s, whose drift a faulty counter had already taken.

| Seeds 5501020 to 5501049 of that test, which were also used to make the fix | With a second incident |
|---|---|
| 52a4625e | 4 of 30, for 6 to 16 s |
| Fewer fits | 2 of 30, for 13 and 70 s |
| With the drift as a rival of the source alone | 0 of 30 |

**What failed.** Retesting the stronger neighbor before a weak track may move. Its path did not win until 2 s later.

**Cost.** A real faint source beside a new, moving one can wait until that one is 45 s old. The test takes one fit, and runs only for a source that is otherwise confirmed.

**Test.** `test_the_scene_takes_the_drift_of_a_new_source_for_no_second_one`.
