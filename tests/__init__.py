"""A regular package, so that it precedes the package `tests` that `taky` installs."""
