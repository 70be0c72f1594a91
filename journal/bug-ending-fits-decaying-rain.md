# An incident ended while its source still added 18 cps

**Found by** the `standing` campaign, seed 2000034.

**Cause.** A shower's side had been accepted as a departed ship, so two changes stood. The hypothesis of the source's end
then got the source's prior variance, a free step of 11 cps, and fitted the decaying rain better by 60 nats.

**Fix.** It gets no more than the variance of the excess as measured before the later change.

**What failed.** Nothing. **Cost.** None measured.

**Test.** `tests/evaluation/composed/test_recorded_seeds.py`.
