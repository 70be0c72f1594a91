# Replayed HELLO frames block a new session

**Found by** the independent check of the core, from the code. Five replays a second had done no harm.

**Symptom.** With one recorded HELLO replayed 50 times a second in each direction, a restarted station gets no session.

**Cause.** A replay took the one WELCOME of each 0.5 s, replaced the only candidate nonce, and postponed the station's own HELLO each time.

**Fix.** The least recently answered nonce goes first, and up to 16 stay candidates. Only a new nonce at an idle station postpones the
own HELLO.

**What failed.** The first fix queued 16 distinct nonces. Replays of 20 sessions kept that queue full.

**Second fix.** A station forgot the oldest of 256 answered nonces, so replays of more sessions were always unanswered. It now records each
nonce on arrival, evicts none until a session starts, and answers the newest unanswered one first. Seconds to a session, in 8 simulated trials each:

| Sessions, replays a second | Before | After |
|---|---|---|
| 100, 500 | 52 | 1 |
| 400, 500 | Over 300 | 1 |
| 1,000, 500 | Over 300 | 3 |
| 400, 50 | 3 to 115 | 17 to 57 |
| 1,000, 50 | 5 to over 300 | 41 to 61 |

**Limit.** Without a disk or a clock, only an answer tells a replay from a new HELLO, so each recorded session can cost 0.5 s.
The table ends at 65,536 nonces, since a holder of the key could fill it. Further replays compete with a true HELLO on equal terms.

**Cost.** A frame that no session authenticates is tried against up to 16 keys. A link keeps 256 nonces, and up to 65,536 under replays.

**Test.** `test_replayed_hellos_*` in `tests/protocol/link/test_radio.py`.
