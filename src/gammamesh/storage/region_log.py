"""A region's term, checkpoint and log since the checkpoint, as they are on disk."""

from msgspec import Struct

from gammamesh.consensus.types import Entry, Generations, Write
from gammamesh.model.reading import LOG_START, LogPosition
from gammamesh.region.log.store import Checkpoint, Keyframe, RegionWrite, Segment, encode_segment


class RegionLog(Struct, array_like=True):
    """The row of the `regions` table. Journal rows from `next_journal_id` on are not in it."""

    next_journal_id: int = 0
    term: int = 0
    checkpoint: Checkpoint | None = None
    entries: list[Entry] = []
    commit_index: int = 0
    is_incomplete: bool = False
    generations: Generations = ()

    def get_position(self) -> LogPosition:
        return self.checkpoint.position if self.checkpoint else LOG_START

    def get_last_position(self) -> LogPosition:
        if not self.entries:
            return self.get_position()
        return LogPosition(self.entries[-1].term, self.entries[-1].log_index)

    def append(self, term: int | None, entries: list[Entry], commit_index: int) -> None:
        """Set `term` unless it is None, and replace the log from `entries[0]` on."""
        self.commit_index = commit_index
        if term is not None:
            self.term = term
        if entries:
            offset = entries[0].log_index - self.get_position().log_index - 1
            if not 0 <= offset <= len(self.entries):
                raise ValueError(
                    f"entry {entries[0].log_index} does not continue the {len(self.entries)} "
                    f"entries after {self.get_position()}"
                )
            self.entries[offset:] = entries

    def apply_checkpoint(self, write: RegionWrite, checkpoint: Checkpoint) -> list[Segment]:
        """Apply all of `write.raft` and `checkpoint`. Return the segments that leave the log."""
        unchanged = Write(None, None, [], self.commit_index, self.is_incomplete, self.generations)
        term, snapshot, entries, commit_index, self.is_incomplete, self.generations = (
            write.raft or unchanged
        )
        index = checkpoint.position.log_index
        if snapshot:
            if snapshot.position != checkpoint.position:
                raise ValueError(f"checkpoint {index} is not at snapshot {snapshot.position}")
            segments = self._cut_segments(write.keyframes[:-1])  # The last is the snapshot's.
            self.checkpoint, self.entries = checkpoint, []
            self.append(term, entries, commit_index)
            return segments
        self.append(term, entries, commit_index)
        entry_count = index - self.get_position().log_index
        if entry_count and not (write.keyframes and write.keyframes[-1].log_index == index):
            raise ValueError(f"checkpoint {index} is not at the write's last keyframe")
        segments = self._cut_segments(write.keyframes)
        if entry_count >= 0:
            self.checkpoint, self.entries = checkpoint, self.entries[entry_count:]
        return segments

    def _cut_segments(self, keyframes: list[Keyframe]) -> list[Segment]:
        base_index = start_index = self.get_position().log_index
        ledger_state = self.checkpoint.ledger_state if self.checkpoint else None
        segments = []
        for keyframe in keyframes:
            if keyframe.log_index <= start_index:
                continue
            if keyframe.log_index > base_index + len(self.entries):
                raise ValueError(f"keyframe {keyframe.log_index} is beyond the stored log")
            entries = self.entries[start_index - base_index : keyframe.log_index - base_index]
            first_s, last_s = keyframe.span_s or (max(keyframe.time_s, 0),) * 2
            data = encode_segment(ledger_state, [entry.data for entry in entries])
            segments.append(Segment(start_index + 1, keyframe.log_index, first_s, last_s, data))
            start_index, ledger_state = keyframe.log_index, keyframe.ledger_state
        return segments
