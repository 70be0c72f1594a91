# Ticks of 100 ns were taken for Unix nanoseconds

**Found by** a search of public reports (PR7).

**How it showed.** A log with Windows file times was refused with "sum them to whole seconds". By the code, rows 300 s apart would have been read as 3 s apart, in 1974.

**Cause.** The unit of a Unix time is chosen by its size, and these ticks have the size of nanoseconds.

**Fix.** Numbers that are a date in 2000 to 2099 as ticks since 1601, or since the year 1, are refused with that cause, unless the column states `(ns)`.

**Rejected.** Reading them: they can also be the nanoseconds of an uptime of four years, and .NET's ticks have no time zone.

**Test.** `test_ticks_of_100_ns_are_refused_as_such`.
