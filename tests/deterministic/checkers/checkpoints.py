"""No replica tells a client that a committed entry was lost, not even a deposed leader."""

from mirelay.protocol.checkpoints import LedgerPosition
from mirelay.protocol.errors import RequestError
from mirelay.replica import checkpoints
from tests.deterministic.checkers.violation import ViolationError


class CheckpointChecker:
    def __init__(self, world):
        self._world = world
        self._commit_times_ms = {}

    def record_entry(self, entry):
        self._commit_times_ms[entry.index] = self._world.now_ms

    def check_process(self, process):
        """A client saw the first entry that `process` lacks, and sent its request at once."""
        index = process.node.last_index + 1
        if (commit_ms := self._commit_times_ms.get(index)) is None:
            return
        arrival_ms = commit_ms + process.now_ms - self._world.now_ms
        try:
            checkpoints.refuse_lost_checkpoint(
                process.core, LedgerPosition(index, None), arrival_ms
            )
        except RequestError as error:
            raise ViolationError("false_divergence", f"{process.machine}: {error}") from error
