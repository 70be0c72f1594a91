"""The ledger after entries that a follower holds but has not applied."""

from gammamesh.consensus.log import RaftLog
from gammamesh.model.reading import LOG_START
from gammamesh.region.log.received_ranges import ReceivedRangeIndex
from gammamesh.region.log.state import AppliedState


class LogTail:
    """It follows the log lazily, and starts again from the applied state if the log has changed."""

    def __init__(self, state: AppliedState) -> None:
        self._state = state
        self._position = LOG_START
        self._ledger = self._rebuilt_ledger = ReceivedRangeIndex()
        self._rebuilt_data: bytes | None = None

    def record_rebuilt_entry(self, data: bytes, ledger: ReceivedRangeIndex) -> None:
        """Take over the `ledger` after `data`, to be used if the log appends that very object."""
        self._rebuilt_data, self._rebuilt_ledger = data, ledger

    def get_received_ranges(self, log: RaftLog, log_index: int) -> ReceivedRangeIndex | None:
        """Return the ledger after `log_index`, for reading only, or None if it is not known yet."""
        applied, position = self._state.position, self._position
        if log.has_unapplied_snapshot or applied.log_index > log_index:
            return None
        if applied.log_index == log_index:
            return self._state.ledger
        if log.read_entries(log_index, 0)[0].data is self._rebuilt_data:
            self._ledger, position = self._rebuilt_ledger, log.get_position(log_index)
            self._rebuilt_data = None
        elif not (applied.log_index < position.log_index <= log_index and log.contains(position)):
            self._ledger, position = self._state.ledger.copy(), applied
        for index in range(position.log_index + 1, log_index + 1):
            self._ledger.apply_packed(log.read_entries(index, 0)[0].data)
        self._position = log.get_position(log_index)
        return self._ledger
