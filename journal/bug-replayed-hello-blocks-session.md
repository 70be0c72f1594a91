# Replayed HELLO frames block a new session

**Found by** the independent tester of the core, from the code. Five replays a second had done no harm.

**Symptom.** With one recorded HELLO replayed 50 times a second in each direction, a restarted station gets no session.

**Cause.** A replay took the one WELCOME of each 0.5 s, replaced the only candidate nonce, and postponed the station's own HELLO each time.

**Fix.** Distinct nonces are answered in turn, up to 16 stay candidates, and only a new nonce postpones the own HELLO. Remembering old
nonces would not help, because a restart forgets them.

**Not fixed.** Replays of 16 or more earlier sessions of one link, at such a rate, still jam it.

**Cost.** A frame that no session authenticates is tried against up to 16 keys.

**Test.** `test_replayed_hellos_*` in `tests/protocol/link/test_radio.py`.
