# Early firmware of the GMC-500 and 600 gave no count

**Found by** an independent review of the code, with GeigerLog's table of devices.

**How it showed.** A scripted `GMC-600+Re 1.14` was identified, but each of its records became a missing reading.

**Cause.** The driver took the record size from the model's name. Firmware 1 of the GMC-500, 600 and 600+, and of the 500+ before 1.18, sends 2 bytes, not 4.

**Fix.** The size also depends on the firmware's version. Learning it from the first record was rejected, because a cut record of 4 bytes would then be read as a count. No real device was tried.

**Test.** `test_gq_gmc_heartbeat_is_framed_by_its_model` in `tests/runtime/test_drivers.py`.
