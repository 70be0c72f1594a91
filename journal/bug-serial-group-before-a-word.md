# `CPS: 1 523 OK` was read as 1

- **Found by:** an independent check of the operator's tools.
- **Symptom:** 1,500 cps were archived as 1 if a word or `.0` followed the group. `CPS: 31 100%` gave no reading.
- **Cause:** Any word passed for the second number's own unit, and no symbol did.
- **Fix:** Only a known unit that labels no third number makes it a further field. With any other, the line gives no reading.
- **Test:** The first two in `tests/planning/test_misread_inputs.py`.
- **Regression:** A further check showed that `CPS: 5 326 CPM 2.12 uSv/h` then gave no reading. A unit labels no third number if that, and each later one, has its own known unit.
