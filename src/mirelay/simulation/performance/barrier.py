"""Synchronizes the stages of several processes through files."""

import asyncio
from pathlib import Path

from mirelay.storage.files import write_file_atomically

_POLL_INTERVAL_S = 0.1


class FileBarrier:
    """Each participant arrives with a ledger index. Other processes may wait too."""

    def __init__(self, directory: Path, stage: str, participant_count: int) -> None:
        self._paths = [directory / f"{stage}-{index}" for index in range(participant_count)]

    async def arrive_and_wait(self, participant_index: int, ledger_index: int = 0) -> int:
        write_file_atomically(self._paths[participant_index], str(ledger_index).encode())
        return await self.wait_for_participants()

    async def wait_for_participants(self) -> int:
        """Return the highest ledger index of any participant."""
        while not all(path.exists() for path in self._paths):  # noqa: ASYNC110
            await asyncio.sleep(_POLL_INTERVAL_S)
        return max(int(path.read_bytes()) for path in self._paths)
