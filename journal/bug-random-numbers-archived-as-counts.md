# An Open Gamma detector's random numbers were archived as counts

**Found by** a reading of the device's public reports. With its random numbers on, it prints lines such as `123;` between its pulse lines, and 20 of 21 seconds were archived as 1.

**Cause.** A random byte has the form of a second with one pulse in a channel below 256.

**Fix.** Such a line is no reading. That also drops a real second with one low pulse, which at 10 cps is under 1 second in 2,000, and leaves a gap and no wrong count.
Switching the numbers off at the start would not reach a device that is read through stdin.

**Test.** `test_an_open_gammas_random_numbers_are_no_counts` in `tests/runtime/test_drivers.py`. No real device was tried.
