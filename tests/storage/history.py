"""A region's committed history, written to a database as a replica would write it."""

from random import Random

from gammamesh.consensus.types import Entry, Snapshot, Write
from gammamesh.model.decision import BatchReference, Decision, Reason, Verdict
from gammamesh.model.reading import LogPosition
from gammamesh.protocol.codec.decision_codec import encode_decision
from gammamesh.protocol.codec.packed import pack_readings
from gammamesh.region.log.received_ranges import ReceivedRangeIndex
from gammamesh.region.log.store import Checkpoint, Keyframe, RegionWrite


def create_decision(sequence, verdict=Verdict.CLEAR, region=0, **fields):
    reason = Reason.SOURCE_EXCLUDED if verdict is Verdict.CLEAR else Reason.THRESHOLD_CROSSED
    return Decision(
        region=region,
        sequence=sequence,
        verdict=verdict,
        reason=reason,
        covered_fraction=1.0,
        slow_fraction=0.0,
        blind_fraction=0.0,
        **{"time_s": sequence, **fields},
    )


class History:
    """Entry `i` holds second `i`. `readings` and `decisions` are the expected contents."""

    def __init__(self, *databases, region=0, slot_count=3, segment_entry_count=16):
        self.databases = list(databases)
        self.region = region
        self.slot_count = slot_count
        self.segment_entry_count = segment_entry_count
        self.ledger = ReceivedRangeIndex()
        self.log_index = 0
        self.readings = []
        self.decisions = []
        self._random = Random(region)
        self._times_s = []

    def append_seconds(self, count, slots=None):
        for _ in range(count):
            time_s = self.log_index + 1
            self.append_entry(
                [
                    (slot, time_s, self._random.randint(20, 40))
                    for slot in slots or range(self.slot_count)
                ]
            )

    def append_entry(self, readings, time_s=None):
        self.log_index += 1
        data = self.ledger.append_packed(time_s or self.log_index, pack_readings(readings), [])
        self.readings += readings
        self._times_s += [reading[1] for reading in readings]
        write = RegionWrite(self.region, Write(1, None, [Entry(self.log_index, 1, data)]))
        if self.log_index % self.segment_entry_count == 0:
            self._add_checkpoint(write, (min(self._times_s), max(self._times_s)))
            self._times_s = []
        self._commit(write)

    def append_decision(self, cited_s=None):
        batches = (BatchReference(0, *cited_s),) if cited_s else ()
        verdict = Verdict.ALARM if cited_s else Verdict.CLEAR
        decision = create_decision(len(self.decisions) + 1, verdict, self.region, batches=batches)
        self.decisions.append(decision)
        self._commit(RegionWrite(self.region, decisions=[decision]))
        return decision

    def install_snapshot(self, database, **write_fields):
        """Bring `database` up to date as Raft would, and include it in later writes."""
        snapshot = Snapshot(LogPosition(1, self.log_index), b"")
        write = RegionWrite(self.region, Write(1, snapshot, []), **write_fields)
        self._add_checkpoint(write, None)
        database.commit([write])
        self.databases.append(database)

    def list_readings(self, first_s, last_s):
        return sorted(reading for reading in self.readings if first_s <= reading[1] <= last_s)

    def _add_checkpoint(self, write, span_s):
        state = self.ledger.export_state()
        decision = encode_decision(self.decisions[-1]) if self.decisions else None
        write.checkpoint = Checkpoint(LogPosition(1, self.log_index), state, b"engine", decision)
        write.keyframes.append(Keyframe(self.log_index, self.ledger.time_s, state, span_s))

    def _commit(self, write):
        for database in self.databases:
            database.commit([write])
