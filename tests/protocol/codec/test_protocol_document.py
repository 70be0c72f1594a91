"""The test vectors of docs/protocol.md are what the codecs produce."""

import re
from pathlib import Path

import pytest

from gammamesh.model.reading import NO_READING, LogPosition
from gammamesh.protocol.codec import frame
from gammamesh.protocol.codec import mesh_control as control
from gammamesh.protocol.codec import mesh_uplink as uplink
from gammamesh.protocol.mesh.tags import Tagger

DOCUMENT = (Path(__file__).parents[3] / "docs" / "protocol.md").read_text()
T = 1_800_000_000
CODE = T & uplink.TIME_CODE_MASK
WITNESS = LogPosition(4, 9000)
TAGGER = Tagger(bytes(range(16)))


def tag_count(time_s, count):
    return uplink.join_tagged_count(count, TAGGER.compute_count_tag(time_s, count))


def build_records(sequence, *records):
    return uplink.encode_batch(uplink.Batch(sequence, None, (), b"".join(records)))


def build_ack(*slot_acks, echoes=()):
    header = control.Ack(16 * T + 6, 16 * T, 1, True, False, WITNESS, slot_acks, echoes=echoes)
    return control.encode_ack(header)


def build_tagged_ack(slot_ack, nonce):
    proof = control.AckProof(uplink.Witness(WITNESS, 5), 0, 16 * T)
    tag = TAGGER.compute_ack_tag(slot_ack, proof, nonce)
    return build_ack(slot_ack._replace(proof=proof._replace(tag=tag)))


def build_frame(payload):
    keys = frame.derive_session_keys(bytes(range(16)), b"\x11" * 8, b"\x22" * 8, 4)
    prefix, selector = frame.PREFIX.pack(0x4000_0000, 7, 3), frame.UNICAST | frame.PLAIN
    layout = bytes([17 + len(payload), selector])
    return prefix + layout[1:] + keys.cipher.encrypt(frame.build_nonce(prefix, 0), payload, layout)


COUNT = uplink.encode_count(uplink.Count(1, T & uplink.SHORT_TIME_CODE_MASK, tag_count(T, 31)))
ROUND_READINGS = [(7, CODE, 31), (9, CODE, 35), (20, CODE, NO_READING), (41, CODE, 100_000)]
LATE_READINGS = [(7, CODE - 1, tag_count(T - 1, 28)), (7, CODE, tag_count(T, 31))]
VECTORS = {
    "count": COUNT,
    "round": uplink.encode_batch(
        uplink.Batch(2, CODE, ROUND_READINGS, addressees=uplink.Addressees(0b111, 2))
    ),
    "repair": uplink.encode_batch(uplink.Batch(3, CODE, LATE_READINGS, b"", True, 0b1)),
    "run": build_records(4, *uplink.encode_run_records(uplink.Run(7, T, [31, 28, 40, 25]))),
    "status": build_records(5, uplink.encode_status_record(uplink.Status(7, True, T))),
    "witness": build_records(6, uplink.encode_witness_record(WITNESS)),
    "nack": control.encode_nacks([control.Nack(7, 9, 0b101), control.Nack(9, 30, 0, True)]),
    "solicit": control.encode_solicit(control.Solicit(7, 1, control.NO_EPOCH, LogPosition(0, 0))),
    "ack": build_ack(control.SlotAck(7, T - 3)),
    "offer": build_ack(echoes=[(7, 1)]),
    "ack-holes": build_ack(
        control.SlotAck(7, T - 3, (T - 60, T - 20), [(T - 60, T - 50)]), control.SlotAck(9, T - 2)
    ),
    "tagged-run": build_records(
        4, *uplink.encode_run_records(uplink.Run(7, T, [31, 28, 40, 25]), TAGGER.compute_run_tag)
    ),
    "tagged-status": build_records(
        5, uplink.encode_status_record(uplink.Status(7, True, T, TAGGER.compute_floor_tag(T), 9))
    ),
    "tagged-ack": build_tagged_ack(control.SlotAck(7, T - 3), 9),
    "query": control.encode_query(control.Query(7, b"\x01\x02")),
    "answer": control.encode_query(
        control.Query(7, b"\x03", True, TAGGER.compute_answer_tag(b"\x03"))
    ),
    "frame": build_frame(COUNT),
}


@pytest.mark.parametrize("name", VECTORS)
def test_documented_vector(name):
    documented = dict(re.findall(r"^\| ([a-z0-9-]+) \|.*\| `([0-9a-f]+)` \|$", DOCUMENT, re.M))
    assert documented.keys() == VECTORS.keys()
    assert documented[name] == VECTORS[name].hex()


def test_documented_bit_fields_spell_the_first_vector():
    (fields,) = re.findall(r"^    ((?:[01]+ +)+[01]+)$", DOCUMENT, re.M)
    assert int(fields.replace(" ", ""), 2).to_bytes(5) == VECTORS["count"]
