"""The last change of the replicas, recorded outside the data directory.

An old data directory knows only an earlier set of replicas. That of a replica that was once the
only one would elect itself, and start a second history (journal/changing-members.md).
"""

import asyncio
import logging

import msgspec

from mirelay.consensus.write_counter import WriteCounter
from mirelay.protocol.entries import GENESIS_INDEX
from mirelay.protocol.node_config import MEMBERS_DIRECTORY, ReplicaConfig
from mirelay.replica.disk.trust import locate_write_counter
from mirelay.replica.runtime import ReplicaRuntime
from mirelay.storage.files import create_directory, write_file_atomically

_logger = logging.getLogger(__name__)


class ConfigurationRecord(msgspec.Struct, frozen=True):
    network_id: str
    generation: int  # The reissued keys of a disaster recovery outdate the record.
    index: int
    term: int
    voter_ids: tuple[int, ...]


class ConfigurationFile:
    def __init__(self, config: ReplicaConfig) -> None:
        self._config = config
        self._path = config.signing_key_file.parent / MEMBERS_DIRECTORY / "configuration.json"

    def load_record(self) -> ConfigurationRecord | None:
        try:
            record = msgspec.json.decode(self._path.read_bytes(), type=ConfigurationRecord)
        except FileNotFoundError:
            return None
        except ValueError as error:
            _logger.warning("Ignoring the damaged file %s: %s", self._path, error)
            return None
        owner = self._config.network_id, self._config.generation
        return record if (record.network_id, record.generation) == owner else None

    def was_single(self, record: ConfigurationRecord | None) -> bool:
        """Whether this is the only voter, as far as that is known without the log."""
        if record is not None:
            return record.voter_ids == (self._config.index,)
        return sum(bool(peer.internal_url) for peer in self._config.replicas) == 1

    async def follow_changes(self, runtime: ReplicaRuntime, counter: WriteCounter) -> None:
        """Record each applied change, and keep `counter` where the number of voters needs it."""
        core, config, recorded_index = runtime.core, self._config, GENESIS_INDEX
        while True:
            applied = core.node.get_configuration(core.applied_index)
            if not core.is_serving or applied.index == recorded_index:
                await runtime.wait_for_change()
                continue
            recorded_index, is_single = applied.index, applied.voter_ids == (config.index,)
            counter.move_file(locate_write_counter(config, is_single), is_portable=is_single)
            (entry,) = core.node.get_entries(applied.index, applied.index + 1)
            record = ConfigurationRecord(
                config.network_id, config.generation, entry.index, entry.term, applied.voter_ids
            )
            await asyncio.to_thread(self._save_record, record)

    def _save_record(self, record: ConfigurationRecord) -> None:
        try:
            create_directory(self._path.parent)
            write_file_atomically(self._path, msgspec.json.encode(record))
        except OSError as error:
            _logger.warning(
                "Cannot record the change of replicas at index %d, so never start this replica on "
                "an earlier copy of its data directory. Make %s writable, and restart it: %s",
                record.index,
                self._path.parent,
                error,
            )
