# Link layer

## Problem

At 200 B/s a frame's 22 B of header and MAC take 0.11 s, and the replication link has a target of
105 B/s with about 80 B of payload a second. So the link layer may add nothing to the 22 B in the
common case, and may not send a separate acknowledgement per frame. It must also reject replays
after a restart on an old or empty disk, with a wrong clock.

[broadcast-link.md](broadcast-link.md) has since replaced the header and the MAC. The sessions and the loss recovery remain.

## Decisions

**The first message's descriptor is in the header.** Addresses take 8 B, the counter 2 B and the
selective acknowledgement 4 B, which leaves 2 B for kind, priority and stream sequence. A frame with
one message has no further overhead; each additional message costs 3 B instead of 22 B.

**Acknowledge frames, retransmit segments** (as QUIC does). One acknowledgement field then serves
four reliable streams and the replay window, and a retransmission is never ambiguous.

**Replay protection by handshake.** Considered on paper and rejected: a counter on disk (an old disk
rolls it back, and detectors have no disk) and a timestamp (clocks are off by minutes). The
handshake costs 68 B and 0.4 s per link and restart.

**Loss detection from bounded delay.** Arrival takes at most 50 ms, so a reverse frame that started
after ours must have arrived, and does not acknowledge it, proves the loss. The timeout is the
fallback. The acknowledgement delay of 1.2 s exceeds the one-second period of reverse traffic, so on
a replication link acknowledgements are free.

**Reliable data is never lost silently.** After 10 s without an acknowledgement the session ends,
and both stations get `handle_session` when the link returns. The protocols above already handle a
restarted peer there, so an outage needs no code of its own.

**Loss is applied by the receiver.** Dropping at the sender would hide 2 to 10% of the transmitted
bytes from a packet capture.

## What failed

- The first loss model was a Gilbert chain per frame with a mean burst of 2 frames. A test with 1%
  loss lost its session: on a link that carries one acknowledgement every 1.6 s, seven lost frames
  are a 10 s outage. A fade lasts a time, not a number of frames, so the model is now continuous in
  time, with a mean burst of 1 s. This is harsher on busy links and milder on sparse ones.
- After a session timeout the first version sent one HELLO. If that was lost in the same outage, a
  station with nothing more to send never learned that its data was gone. HELLO now repeats.
- Answering every unauthentic frame with a new handshake would let forged frames reset sessions.
  Only a station without a session does so. The initiator's probe times out if the two ends ever
  hold different sessions.

## Measurements

`python -m benchmarks.link_layer`, 20,000 messages of 80 B per row, each answered with 5 B. The
floor is 0.51 s of serialization plus 20 to 50 ms, and 102 B / (1 - loss).

| Loss | Period | Delay p50 / p95 / p99 (s) | Bytes per message | Floor | Outages |
|---|---|---|---|---|---|
| 2% | 1 s | 0.54 / 0.60 / 2.40 | 105.1 | 104.1 | 0 |
| 10% | 1 s | 0.55 / 3.08 / 5.60 | 118.7 | 113.3 | 5 |
| 2% | 3 s | 0.54 / 0.55 / 2.64 | 127.9 | 104.1 | 0 |
| 10% | 3 s | 0.54 / 2.64 / 4.47 | 145.4 | 113.3 | 3 |

With a period of 3 s the answer needs an acknowledgement frame of its own, which is the extra 22 B.
