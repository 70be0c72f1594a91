# One detector's keys spoke for its whole region

**Found by** the project's own review of the protocol.

**Symptom.** A relay with only its own link keys committed counts for other detectors, declared their readings lost, had them drop
readings on false acknowledgements, moved their time, and made replicas believe a commit that does not exist.

**Cause.** Frames were authenticated hop by hop only, and relays re-encode what they carry.

## Fix

Each detector shares one key with its region's replicas. `docs/protocol.md` has the rules.

| Claim | Protection |
|---|---|
| An acknowledgement | A 32-bit tag. An ACK confirms two slots of a link in turn, not 16, and requests need no tag. |
| A run, a floor | A 32-bit tag on the record |
| A commit | A 40-bit tag under a key that only replicas hold. A detector keeps a commit for good only from its own tagged entry. |
| The time | The own clock vouches for a beacon. Only if they differ does a nonce bound the region's time by the round trip. |
| The mesh's time after a restart of all nodes | Two linked detectors must report it, where a node has two. |
| A count | A 4-bit tag on each. One wrong tag names the link, withholds `clear` and pages. That link then delivers by runs only. |

The count tags are a minute's tag spread over its counts. One tag record a minute would be about a quarter of the bits, but a minute of
forged counts for every detector would be in the log before it arrives. A forger can also discard it, so replicas would have to track
unverified seconds across restarts, failovers and holes, and tell a discarded tag from a lost one. A tag on each count needs no
state, so no loss can look like forgery.

**Tests.** `tests/protocol/mesh/test_stolen_keys.py` and `tests/region/test_forged_counts.py`; 20 of them fail with a plan without keys.
The fault tests of the mesh and `gammamesh simulate` fail if an honest link is named.

On real processes, a site of 64 detectors that release 2287582 had planned and run went through the three steps of the upgrade. One relay
then tried seven kinds of forgery with its own plan. A forged count was reported after 5 s, and none entered the archive. Of 74,465
readings, none that was acknowledged was lost. The archive lacked 37 from the last 5 s before a restart of their detector, and 61 of the
forger itself.

An independent check then found two regressions, both fixed and in `test_stolen_keys.py`:

| Find | Cause | Fix |
|---|---|---|
| A relayed detector with a wrong, drifting clock stopped following its region. | Its nonce always waited a whole ACK period, and the verified time stayed at that loose bound. | The verified time follows the beacons by up to 1% within the bounds, and nonces also go with counts. |
| `--replace` twice before a rollout reported an honest link. | Only the previous key was excused. | The last three are. |

## What remains

- **A first guess of a count's tag is right 1 time in 15.** A forger that stops then has replaced one reading unnoticed. That is an
  expected failure in `test_stolen_keys.py`. The 8 bits of the first attempt made it 1 in 255, and overloaded relays.
- A relay can discard frames, and attract routes with a false epoch. Its victims read as silent and keep their readings.
- A relay can shift the time of a detector that starts behind it, or has a wrong clock, by up to 30 s, by delaying the nonce or its answer.
- The report names the node's link, not the device. A forger that changes parents gets several links named.

## Cost

One region's mesh on the virtual clock, seeds 3440000 to 3440011, before and after:

| | Bytes a reading | Busiest detector, B/s | Delay p50 / p99, s |
|---|---|---|---|
| `grid`, 2% loss | 44.6, 47.5 | 95, 101 | 0.38 / 3.1, 0.40 / 3.3 |
| `harbor`, 2% | 44.5, 47.5 | 97, 104 | 0.38 / 3.1, 0.40 / 3.1 |
| `grid`, 10% | 61.2, 64.1 | 137, 141 | 0.46 / 9.0, 0.46 / 9.8 |
| `harbor`, 10% | 61.9, 64.2 | 140, 145 | 0.46 / 9.2, 0.47 / 10.0 |

| In the 80 s after a replica dies | Busiest detector, B/s | Readings over 15 s late | The same in the first attempt, on other seeds |
|---|---|---|---|
| `grid`, 10% loss | 156, 160 | 0.8%, 0.9% | 0.7%, 2.8% |
| The same in a hotspot | 160, 163 | 1.5%, 2.8% | 1.3%, 7.7% |
| `harbor`, 2% | 132, 140 | 0.1%, 0.4% | 0.1%, 3.9% |
| `harbor`, 10% | 157, 159 | 1.4%, 3.4% | |
| Fence, 2% | 145, 153 | 20%, 23% | 18%, 29% |

A detector holds 5.4 unacknowledged readings on average, not 3.5. On a loaded machine, a region's gateways take 1.7 ms of CPU a second,
not 0.75, and a detector 64 µs, not 48.

## Attempts and wrong guesses

- The first attempt had 8 bits a count, a tag on every entry and ACK header, and a nonce at every start. It took 52 B a reading.
- Tagging every status filled a relay's queue when its detectors had no counts. Only a floor has a tag.
- With four tagged entries an ACK and a tagged witness in every solicitation, a reading took 49.3 B before any count had a tag.
  Two entries, and a witness only once the route is lost, made that 46.7 B.
- A loaded relay spends half its bytes on frame headers. Sending late readings in the round's frame gained nothing. Sharing the frame of a
  NACK or a resend did: the 95th percentile of the delay in a hotspot with 10% loss and a dead replica went from 13.9 s to 11.5 s. It is
  9.8 s without tags, and was 11.9 s with 2 bits a count and no sharing.
