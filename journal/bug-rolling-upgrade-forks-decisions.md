# Processes of different releases gave wrong answers together

Found by the independent check of the operator's tools, and by later work.

| In a rolling upgrade | Cause |
|---|---|
| `audit --nodes` found different versions of a decision, and two desks served different ones. | An old node stored a decision encoded anew, without the fields that it did not know. |
| An alarm was restated without its batches. | A leader of 2287582 could not read citations. |
| Adopting detector keys took three rollouts. | Nodes had to accept detectors with and without tags meanwhile. |

## Options

| Option | Why not, or why |
|---|---|
| Repair what old nodes did: the scrub rewrote their rows from the log's bytes | This was in 0.4.0 (last in fbafdb3). Each new field needs another such repair. |
| Let readers complete an alarm from the preceding decision | Tried on constructed decisions. The desk and `audit --nodes` then showed different versions of a second restatement, and an alarm with a further source still lacked batches. |
| Put the version into the session key | An operator could not tell a wrong version from a wrong key. |
| Refuse another version in the handshake | Chosen. It costs each district one stop for an upgrade. |

The version is in the handshake's counter field, which was always 0. So it adds no byte, the MAC already covers it, and the frames of
earlier releases are recognized as such. An old process accepts a new HELLO, but the new one refuses its WELCOME, so no session starts.
A refusal is not reported while the peer is heard, or a recorded frame of an earlier release would make one.

The key stages `none` and `issued` went with it. Any revision now adds the keys. Stored process plans without keys still run, because
an empty key makes every tag 0 at both ends, which needs no code of its own.

## Tests

`tests/protocol/link/test_version.py`, `test_a_process_logs_a_peer_*` in `tests/runtime/test_udp.py`, `tests/desk/test_peer_version.py`, and
`test_one_revision_gives_*` in `tests/compatibility/test_released_files.py`.
