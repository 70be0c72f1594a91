import re
from pathlib import Path

from gammamesh.model.config.radio import RadioConfig
from gammamesh.protocol.link.port import Priority, Radio

DOCUMENT_PATH = Path(__file__).parents[3] / "docs" / "link-layer.md"


def exchange_frames():
    key, replica_address = bytes(range(16)), 0x4000_0000
    detector = Radio(7, {replica_address: key}, RadioConfig(), lambda size: b"\x11" * size)
    replica = Radio(replica_address, {7: key}, RadioConfig(), lambda size: b"\x22" * size)
    detector.send(replica_address, bytes.fromhex("abcd"), Priority.FRESH, 0)
    frames = []
    for now, (sender, receiver) in enumerate([(detector, replica), (replica, detector)] * 2):
        [(_, _, frame)] = sender.take_frames(2 * now)
        receiver.receive_frame(sender.address, frame, 2 * now)
        frames.append(frame.hex())
    return frames


def test_documented_frames_are_the_transmitted_ones():
    documented = re.findall(r"^    \w+ +([0-9a-f]{44,})$", DOCUMENT_PATH.read_text(), re.MULTILINE)
    assert documented == exchange_frames()
