# Every CSV file hung the program on Debian 12's Python

**Found by** following the deployment page with `/usr/bin/python3`, which is 3.11.2. `plan` on nine detectors had used 240 CPU-seconds and 1.4 GB when it was stopped.
Release 0.4.0 has the same expressions. Every earlier test had run on 3.11.7.

**Cause.** `close_quotes` finds the valid text with possessive groups, `(?:...)*+`. Before 3.11.5, Python keeps the position that the last, failed repetition had reached.
A lookbehind in that repetition moves the position back, so the match ended before the end of the text, and the loop repaired the same row for ever.

**Fix.** Each such group is atomic too, `(?>...)*+`, which restores the position. On 40,000 random texts, the results on 3.11.2 and 3.11.7 equal the earlier ones on 3.11.7.
600,000 quoted rows take 0.32 s in place of 0.25 s (one run). Requiring 3.11.5 would have excluded Debian 12, and so the Raspberry Pi OS that is built on it.

**Test.** `.ci/check-lowest` uses the oldest installed Python of 3.11 or later. On a machine without one before 3.11.5, nothing guards this.
