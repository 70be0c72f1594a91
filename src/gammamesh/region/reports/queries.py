"""Passes a desk's queries to detectors, and their answers back: once, and in idle air time.

The payloads are opaque here. Nothing is logged or repeated, so no decision depends on them.
"""

from gammamesh.protocol.codec.desk_messages import DetectorAnswer, DetectorQuery, encode_message
from gammamesh.protocol.link.port import Priority, Radio
from gammamesh.protocol.mesh.gateway import MeshGateway

ANSWER_TIMEOUT_S = 30.0


class QueryRelay:
    def __init__(self, radio: Radio, gateway: MeshGateway) -> None:
        self._radio = radio
        self._gateway = gateway
        self._timeouts: dict[int, dict[int, float]] = {}
        """By slot and by desk, until when an answer goes to that desk."""

    def receive_query(self, desk: int, query: DetectorQuery, now: float) -> None:
        """Return the query if no head of this replica leads to its slot."""
        if self._gateway.send_query(query.slot, query.data, now):
            self._timeouts.setdefault(query.slot, {})[desk] = now + ANSWER_TIMEOUT_S
        else:
            self._radio.send(desk, encode_message(query), Priority.REPAIR, now)

    def receive_answers(self, answers: list[tuple[int, bytes]], now: float) -> None:
        for slot, data in answers:
            payload = encode_message(DetectorAnswer(slot, data))
            for desk, timeout_at in self._timeouts.get(slot, {}).items():
                if now < timeout_at:
                    self._radio.send(desk, payload, Priority.REPAIR, now)
