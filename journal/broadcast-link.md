# One transmitter, shared frames

## Problem

Each link kept to 200 B/s, but a leader had about 20 links, and a frame served one of them. One radio for each node needs a frame
that is charged once and reaches several stations, and one scheduler in place of a budget for each link. Frames also went over the air in clear.
The last commit with the earlier frames is 0b0602d0. This file has the first design. [The results](one-radio-results.md) have what changed when one transmitter became the only mode:
the handshake, the audiences, the tags between regions and the share of backfill.

## Decisions

**One link layer for both settings.** `shared_transmitter` only decides which links share a transmitter. Without it a multicast
becomes a copy for each link. Protocol code is therefore written once, and deleting the setting deletes one function's branch.
Keeping the old frame beside a new one would have left the old protocol's timing untouched, but also two formats, two ciphers and two loss recoveries.

**Keys for several addressees.** Costs are for a leader's frame to 8 heads, 2 followers and 2 desks, without payload. Only the last was built; the others are counted on paper.

| Option | Bytes | Why not |
|---|---|---|
| A pairwise section for each addressee | about 97, and 12 copies of the payloads | The copies are what one radio cannot afford. |
| One key of the sender for the whole frame, and a 4 B tag for each addressee | 64 | A stolen head reads the region's alarms. |
| A key for each audience, without member tags | 30 | A stolen head forges the leader's "no route" to all heads, and a stolen desk a status to the other. |
| The same with 4 B member tags | 78 | 32 B/s more on the busiest transmitter, and 3 B more for each reading. |
| Delayed key disclosure | about 40 | Every beacon and entry is usable only a frame later. |
| A key for each audience, and short member tags that allow one guess (chosen) | 46 | |

A short tag is safe only if guesses are few. A wrong member tag inside a section that decrypts cannot come from noise or from an outsider, so the first one
switches that receiver to 4 B tags until it restarts. Two details came from attacking the first sketch. Member tags outside the ciphertext would let
anyone flip one in a recorded frame, and so force long tags on a whole site; they are now encrypted. Falling back to pairwise copies would let one stolen
head cost the leader 160 B/s; long tags cost it 24.

Audience keys belong to one sender, and travel over the pairwise session. So there is no key of a whole region, and replacing a link key still fences a node.
Replicas of other regions get no member tags, since 24 of them would cost each second's halo counts 48 B. The rarer messages with incidents and pins carry a 4 B tag for each addressee.

**Every tag covers the frame's layout.** An acknowledgement names a frame. If an attacker could cut a section off, its reliable segments would count as delivered.

**AES-CCM.** It is the only AEAD of the `cryptography` library with 4 and 6 B tags in one call, and 802.15.4 radios have it in hardware. A call takes 1.5 us,
against 0.8 to 1.3 for the earlier BLAKE2s, 1.1 for AES-GCM and 2.4 for ChaCha20-Poly1305. Keys come from fresh handshake nonces or are drawn at
start, so a counter from 1 never repeats under a key, whatever happens to disks and clocks.

**Acknowledgements left the header.** Most frames are a leaf's, and never need one. Their 4 B and the descriptor's 2 B now hold a longer counter, the selector and the first 3 B of the message.

**Reliable multicast numbers a segment in each member's own stream,** at 2 B for each further member, and repairs pairwise. So order, windows and
session timeouts are those that were already tested. A stream of its own for each group would need membership changes and a second recovery.

**No separate bulk transfer.** A resumable transfer with digests and offsets was specified, and dropped: snapshots, repair and pages already resume by themselves. All they
lacked was idle air time, so the scheduler cuts the reliable streams of the two lowest priorities to the gaps.

## What failed

- Retransmitting on every timeout was harmless on a link of its own. On a shared transmitter, a dead follower would get each entry again every 1.6 s for 10 s, ahead of all else.
  A silent peer now gets 24 B requests for an acknowledgement. With one of two followers dead, ten 80 B entries cost under 1,450 B, against 1,050 with both alive.
- A HELLO every 2 s is 15 B/s for each dead peer, and a node has up to 24 neighbors. Their retries now share 10 B/s.
- Putting the responder's offer into WELCOME would cut a session from 80 to about 61 B. It was not built: the initiator would then hold the audience key while the responder still
  tags for the earlier session, and would take that for a guess. A head with 12 children and 3 replicas thus needs 6.9 s for its sessions, and 8.9 s at 10% loss (median of 20).
- A region's cold start is slower on one transmitter: its first readings commit after 18.6 s, against 12 s with a transmitter for each link. The guess was that handshakes wait too long
  behind urgent frames. Serving desks before detectors gave 18.2 s, also letting three handshake frames to replicas and desks go in a row 18.7 s, and to detectors too 21.0 s (means of 10 seeds). So
  strict alternation stays. The air goes to probes and clock samples, of which copies pile up behind the handshakes.
- Dropping the sessions between regions, by handing out audience keys under the static link keys, would save most of the 1.9 kB that a node spends on 24 neighbors. It was not built: a receiver that has
  restarted could not tell a recorded halo update from a new one, and updates carry the pins that keep readings from expiring.
- The change of timing alone turned three tests. A test of a fast oscillator had passed by the luck of its seed: 21 of 30 seeds failed it with the earlier frames. A replica now samples all
  peers as soon as one shows drift, and lengthens its interval more slowly, and 0 of 30 fail.

## CPU

`python -m benchmarks.link_layer`, on a busy machine. A frame that is sent and received through the emulator costs 21 us at each end, against 9.5 before.
A supplied message costs 22 us to send and 7 to receive, or 45 and 14 with three addressees. The cipher is 1.5 us of that; the rest is the interpreter.
A frame's source and counter are at fixed offsets, and a head's frame needs one key and no member tag, so a later step can open the frames of all regions of a process in one batch.
