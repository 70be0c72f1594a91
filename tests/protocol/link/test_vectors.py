"""The vectors of docs/link-layer.md are what stations send, and follow from its text alone."""

import re
from hashlib import blake2s
from pathlib import Path

from cryptography.hazmat.primitives.ciphers.aead import AESCCM

from gammamesh.model.config.radio import RadioConfig
from gammamesh.protocol.link.port import Priority, Radio

DOCUMENT = (Path(__file__).parents[3] / "docs" / "link-layer.md").read_text()
VECTORS = dict(re.findall(r"^    (\w+) +([0-9a-f]{40,})$", DOCUMENT, re.MULTILINE))
LINK_KEY, REPLICA = bytes(range(16)), 0x4000_0000


def create_radio(address, peers, random_byte):
    keys, config = dict.fromkeys(peers, LINK_KEY), RadioConfig()
    return Radio(address, keys, config, lambda size: bytes([random_byte]) * size)


def exchange_frames():
    replica = create_radio(REPLICA, [7, 8], 0x22)
    detectors = [create_radio(7, [REPLICA], 0x11), create_radio(8, [REPLICA], 0x33)]
    frames, now = [], 0.0
    for detector in detectors:
        detector.send(REPLICA, bytes.fromhex("abcd"), Priority.FRESH, now)
        for sender, receiver in [(detector, replica), (replica, detector)] * 2:
            now += 0.3
            [(_, _, frame)] = sender.take_frames(now)
            receiver.receive_frame(sender.address, frame, now)
            frames.append(frame.hex())
    detectors[0].send(REPLICA, bytes.fromhex("c0ffee01"), Priority.FRESH, now)
    replica.multicast([7, 8], bytes.fromhex("beac04"), Priority.FRESH, now)
    return frames[:4] + [
        radio.take_frames(now + 1)[0][2].hex() for radio in (detectors[0], replica)
    ]


def test_documented_frames_are_the_transmitted_ones():
    assert list(VECTORS.values()) == exchange_frames()


def test_documented_steps_open_the_frames():
    secret = blake2s(b"\x11" * 8 + b"\x22" * 8, key=LINK_KEY, person=b"gmsh-v2").digest()
    frame = bytes.fromhex(VECTORS["message"])
    nonce, layout = frame[4:12] + b"\0", bytes([len(frame), frame[12]])
    assert AESCCM(secret[:16], 4).decrypt(nonce, frame[13:], layout).hex() == "c0ffee01"
    frame = bytes.fromhex(VECTORS["WELCOME"])
    offer = AESCCM(secret[:16], 4).decrypt(frame[4:12] + b"\0", frame[21:], frame[12:21])
    assert offer == bytes(3) + b"\x22" * 16
    frame = bytes.fromhex(VECTORS["multicast"])
    nonce, layout = frame[4:12] + b"\0", bytes([len(frame), frame[12]])
    plaintext = AESCCM(b"\x22" * 16, 4).decrypt(nonce, frame[13:], layout)
    tag = blake2s(nonce + layout + plaintext[:3], key=secret[16:], digest_size=4).digest()
    assert plaintext[:4] == bytes.fromhex("beac04") + tag[:1]
