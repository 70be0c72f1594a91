# `generate` overwrote a user's site

**Found by** an independent test of the files (FI8).

**How it showed.** `generate source .` replaced `site.csv` and `outlines.geojson`, and deleted `site.prj`.

**Cause.** It checked nothing, unlike the other commands that write files.

**Fix.** It refuses if any of the five files exists, unless `--force` is given. Allowing a directory that has a `truth.json` was rejected, because a user may have edited the generated site.

**Test.** `test_an_existing_file_is_replaced_only_with_force`.
