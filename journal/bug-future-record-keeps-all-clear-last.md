# A record from a fast clock keeps an all-clear last

**Found by** seed 48 of `tests/desk/test_unseen_evidence.py`, after a change of the engine's incident ids had altered its history.

**Symptom.** The webhook's last notification of a lost, unanswered source was an all-clear.

**Cause.** Both desks had sent an all-clear, under different keys, and then the loss. A desk gives a notification the shared key if it delivered its previous one before the new fact.
A record that was dated 10 minutes ahead made that seem so at both desks, and the receiver dropped the second desk's loss as a repeat.

**Fix.** A fact that is dated in the future proves no order, so the key then includes the previous one.

**Cost.** Until that date, the two desks' copies are dropped as repeats less often. After it, the wrong date cannot be recognized, so the desks' clocks must still agree.

**Test.** That seed.
