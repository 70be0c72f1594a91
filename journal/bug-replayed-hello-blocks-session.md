# Replayed HELLO frames block a new session

**Found by** the independent tester of the core, from the code. Five replays a second had done no harm.

**Symptom.** With one recorded HELLO replayed 50 times a second in each direction, a restarted station gets no session.

**Cause.** A replay took the one WELCOME of each 0.5 s, replaced the only candidate nonce, and postponed the station's own HELLO each time.

**Fix.** The least recently answered nonce goes first, and up to 16 stay candidates. Only a new nonce at an idle station postpones the
own HELLO. With 500 replays a second and no loss, from 20 or 100 sessions, a session takes up to 13 or 52 s. It takes 2 s if the
peer has run since those sessions, because it has answered their nonces before.

**What failed.** The first fix queued 16 distinct nonces. Replays of 20 sessions kept that queue full.

**Not fixed.** A station remembers 256 nonces. Replays of 400 sessions, 500 times a second, blocked a link for over 300 s in 3 of 8
trials. At 50 a second they delayed it by up to 38 s.

**Cost.** A frame that no session authenticates is tried against up to 16 keys. A link keeps up to 256 nonces.

**Test.** `test_replayed_hellos_*` in `tests/protocol/link/test_radio.py`.
