# Downloads that read steadily were cut off

**Found by** a review of the desk's code (RV8).

**How it showed.** Of five simultaneous downloads of 16 MB, one was aborted. Slow clients beside two large downloads were dropped after 2 s.

**Cause.** A download held its whole attachment in memory, and above 64 MiB the limiter dropped clients whether or not they read.

**Fix.** Downloads and packages send an attachment from its file in chunks of 256 KiB. The last chunk is sent only if the digest is right.
Above the hard limit, a client is dropped once it has read nothing for 0.5 s.

**Rejected.** Only the grace period: slow readers would then hold 20 MB each without a bound. Making downloads wait for memory: three
slow phones would block every other download for minutes.

**Cost.** A download reads its file twice. For up to 1 s, generated pages can exceed the hard limit by what the desk renders in that time.

**Tests.** `tests/desk/test_downloads.py`, and the last of `tests/desk/test_slow_clients.py`.
