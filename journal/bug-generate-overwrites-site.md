# `generate` overwrote a user's site

**Found by** an independent test of the files (FI8).

**How it showed.** `generate source .` replaced `site.csv` and `outlines.geojson`, and deleted `site.prj`.

**Cause.** It checked nothing, unlike the other commands that write files.

**Fix.** It replaces a file only if the directory's `truth.json` yields that very file, or with `--force`. A `truth.json` alone proves nothing, because a user may have edited the generated site.

**What failed.** The first fix refused every existing file. That broke programs that generate twice in one directory, one of the project's own scripts among them.

**Test.** `test_an_existing_file_is_replaced_only_with_force`.

A second check found that any valid `truth.json` yields itself, so an edited one was replaced. It now also has to be no newer than `counts.npy`.
