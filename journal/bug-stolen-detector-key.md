# One detector's keys speak for its whole region

**Not fixed.** The attempt is `experiments/end_to_end_tags.patch`; apply it with `git apply`.

**Found by** the project's own review of the protocol.

**Symptom.** A relay with only its own link keys commits counts for other detectors, declares their readings lost, has them drop
readings on false acknowledgements, moves their time, and makes replicas believe a commit that does not exist.

**Cause.** Frames are authenticated hop by hop, and relays re-encode what they carry.

**Tests.** Five expected failures, each beside its passing control, in `tests/protocol/mesh/test_open_keys.py` and
`test_open_key_claims.py`.

## The attempt

Each detector shares one key with its region's replicas.

| Claim | Protection |
|---|---|
| A count | An 8-bit tag on each. A wrong tag drops the count, and for 180 s withholds `clear`, names the link and marks the region unwatched. One guess in 255 passes. |
| A run, a floor | A 32-bit tag on the record |
| An acknowledgement | A 32-bit tag on each entry, which covers the epoch, commit and time correction that it was issued with |
| A commit | A 48-bit tag under a key that only replicas hold. Detectors repeat it. |
| The time | A nonce, whose tagged answer bounds the region's time by the round trip. Beacons over 1 s from that time are withheld. |
| The mesh's time after a restart of all nodes | Two detectors must report it. |

Earlier masters adopt it in two revisions, `--detector-keys issued` and then `required`, because nodes restart before detectors.

It stops each forgery in its 18 mesh tests. In one simulated cluster, the desk went from `clear` to `undecided` 5.6 s after the
first forged count, and named the right link. It has not run on real processes, and the two revisions have no test.

## Why it is not in the product

It degrades honest regions whose relays are already loaded. `python -m benchmarks.mesh`, seeds 3330000 to 3330002, grid, 2% loss:

| | Without | With |
|---|---|---|
| Bytes a reading | 44.4 | 52.1 |
| Busiest detector, B/s; on a fence | 95; 99 | 118; 139 |
| Delay to a replica, p50 / p99, s | 0.38 / 2.9 | 0.40 / 3.2 |
| Simulation CPU a reading, µs (one run each, on a loaded machine) | 90 | 158 |
| Re-routing on a fence after a replica dies, s | 14 to 16 | 20 to 24 |

The share of readings that are over 15 s late in the 80 s after a replica dies, on seeds 3330000 to 3330005:

| | Without | With | With 4 periodic entries an ACK, not 16 |
|---|---|---|---|
| Grid, 10% loss | 0.7% | 2.8% | 3.0% |
| The same in a hotspot | 1.3% | 7.7% | 7.7% |
| Harbor, 2% loss | 0.1% | 3.9% | 2.8% |
| Fence, 2% loss | 18% | 29% | 29% |

Both tables predate the untagged keepalives below. These fault tests fail with the patch:

| Test | Cause |
|---|---|
| `test_hotspot_with_burst_loss_and_a_dead_replica` | The buffers do not drain in 120 s. |
| `test_the_incident_follows_a_source_that_overloads_the_link` | The incident is 112 m behind, against 105 m. |
| `test_a_wrong_time_ends_after_the_clocks_are_corrected[restart--3000]` | The nodes step by 2,999 s, and detectors keep a correction of 1 s. |
| `test_a_source_that_comes_and_goes_during_a_fault_alarms_before_any_clear[empty disk]`, `test_real_code_keeps_the_promises` (2 cases), `test_a_node_replacement_never_forks_the_log[3100015]` | Not diagnosed. Any change of a frame's size gives a seed other losses. |

`ScriptedReplica` in `tests/desk/test_link.py` also lacks `list_forging_slots`, and the manual is not updated.

## Wrong guesses

- One byte a count looked negligible beside 22 B a frame. But after a replica dies, the busiest relay already sends 135 to 160 B/s.
- The acknowledgements' tags looked like the larger cost. Sending a quarter of the periodic entries gained almost nothing.
- Tagging every status filled a relay's queue when its detectors had no counts, since each sends one a second. A status
  that shows only presence now has no tag.

## What is left to try

- **One tag for each minute of counts.** It takes about a sixth of the bytes. It was passed over because a forged count is committed before
  its tag arrives, and a forger can discard the tag, so replicas must track each slot's unverified seconds across failovers.
- **One tag a round, the XOR of its counts' tags.** One wrong key then voids the counts of a whole subtree.
- **The other tags without those of the counts.** Their cost alone was not measured.
