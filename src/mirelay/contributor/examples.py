"""Selects the examples of a turn, and remembers by content which ones were used."""

import asyncio
import contextlib
import mmap
import sys
from collections import Counter
from typing import Literal

import msgspec
import numpy as np
from msgspec.structs import asdict, replace

from mirelay.client.network_client import NetworkClient
from mirelay.contributor.state import StateDirectory, StateError
from mirelay.ledger.lineage import iterate_lineage
from mirelay.protocol.records import Version
from mirelay.protocol.types import Message, Natural
from mirelay.storage.files import open_atomically
from mirelay.tasks.task import ExampleIds, Indices

_ID_TYPE = np.dtype("<u8")
_SEARCH_ARRAY_COUNT = 64
_ARRAY_32_MARKER = b"\xdd"  # In MessagePack, the item count follows as four big-endian bytes.


_VersionKey = tuple[Natural, str]  # With the weights hash, since a restored ledger reuses numbers.


class _Submission(Message, frozen=True):
    version_key: _VersionKey  # Of the version that its acceptance creates, before scaling.
    packed_ids: memoryview
    is_used: bool = True


class _UsedExamplesFile(Message, frozen=True):
    format_version: Literal[1, 2]
    packed_ids: memoryview  # Format 1 recorded no versions, so these stay used.
    submissions: tuple[_Submission, ...] = ()
    checked_key: _VersionKey | None = None  # `is_used` describes the lineage of this version.


class UsedExamples:
    """The ids that the head's lineage was trained on, in any dataset. It requires the device lock.

    journal/used-examples.md has the reasons for deriving them from the ledger.
    """

    def __init__(self, directory: StateDirectory) -> None:
        self._path = directory.used_examples_path
        self.revision = 0  # Changes with the record.
        self._map_content()

    @property
    def ids(self) -> ExampleIds:
        """A copy of all ids. `read_id_arrays` allocates no memory for them."""
        return np.concatenate(self.read_id_arrays())

    def read_id_arrays(self) -> list[ExampleIds]:
        content = self._map_content()
        parts = [item.packed_ids for item in content.submissions if item.is_used]
        return [np.frombuffer(part, _ID_TYPE) for part in (content.packed_ids, *parts)]

    def read_released_id_arrays(self) -> list[ExampleIds]:
        """The ids of the submissions that are undone, refused or still without a verdict."""
        submissions = self._map_content().submissions
        parts = [item.packed_ids for item in submissions if not item.is_used]
        return [np.frombuffer(part, _ID_TYPE) for part in parts if part]

    def read_latest_ids(self) -> ExampleIds:
        """The ids of the newest submission, which may yet be accepted."""
        submissions = self._map_content().submissions
        return np.frombuffer(submissions[-1].packed_ids if submissions else b"", _ID_TYPE).copy()

    def has_submission(self, weights_hash: str) -> bool:
        return any(item.version_key[1] == weights_hash for item in self._map_content().submissions)

    def add_ids(self, packed_ids: bytes) -> None:
        """Mark ids as used for ever. Adding one again has no effect."""
        packed_ids += self._map_content().packed_ids
        self._save_fields(packed_ids=np.unique(np.frombuffer(packed_ids, _ID_TYPE)).tobytes())

    def add_submission(
        self, version: int, weights_hash: str, packed_ids: bytes, replaced_hash: str | None = None
    ) -> None:
        """The ids count as used until `update_from_lineage`. A restart may repeat this call.

        `replaced_hash` is the weights hash of the same turn's previous, overtaken result. Its
        entry stays without ids, because an earlier turn may have submitted the same result.
        """
        key = version, weights_hash
        others = [
            replace(item, packed_ids=memoryview(b""))
            if item.version_key[1] == replaced_hash
            else item
            for item in self._map_content().submissions
            if item.version_key != key
        ]
        self._save_fields(submissions=(*others, _Submission(key, memoryview(packed_ids))))

    async def update_from_lineage(self, client: NetworkClient) -> None:
        """Release the ids of each submission that was not accepted, or that was undone.

        It reads only the versions since the last call, unless these undo an earlier one.
        """
        content = self._map_content()
        submissions, checked_key = content.submissions, content.checked_key
        if not submissions:
            return
        first_version = min(item.version_key[0] for item in submissions) - 1
        start = first_version if checked_key is None else checked_key[0]
        lineage = await _fetch_lineage(client, start)
        own_versions = {item.version_key[0] for item in submissions}
        has_inverse = any(item.inverted_version in own_versions for item in lineage.values())
        if (checked_key not in lineage or has_inverse) and start > first_version:
            start = first_version
            lineage = await _fetch_lineage(client, start)
        subtracted_percents = Counter[int | None]()
        for record in lineage.values():
            if record.inverted_version in own_versions:
                revert = (await client.get_version_page(record.version)).revert
                subtracted_percents[record.inverted_version] += revert.percent if revert else 0
        used_keys = {
            (item.version, item.submitted_hash or item.weights_hash)
            for item in lineage.values()
            if subtracted_percents[item.version] < 100
        }
        updated = [
            item
            if item.version_key[0] < start
            else replace(item, is_used=item.version_key in used_keys)
            for item in submissions
        ]
        await asyncio.to_thread(
            self._save_fields, submissions=tuple(updated), checked_key=max(lineage, default=None)
        )

    def _map_content(self) -> _UsedExamplesFile:
        """The ids are views of the file, which is unmapped when the last of them is released."""
        try:
            with self._path.open("rb") as file:
                if sys.platform == "win32":  # There, a mapped file cannot be replaced.
                    buffer = file.read()
                else:
                    buffer = mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)
            return msgspec.msgpack.decode(buffer, type=_UsedExamplesFile)
        except FileNotFoundError:
            return _UsedExamplesFile(2, memoryview(b""))
        except ValueError as error:
            raise StateError(
                f"Cannot read {self._path}: {error}. Restore it from a copy, or delete it, run "
                "`mirelay key restore FILE --new-data`, and continue with new data only, because a "
                "turn on used examples earns nothing."
            ) from error

    def _save_fields(self, **changes: object) -> None:
        """Encode one submission at a time, because the heap would retain a larger buffer."""
        previous = self._map_content()
        if (content := replace(previous, format_version=2, **changes)) == previous:
            return
        fields = asdict(content)
        submissions = fields.pop("submissions")
        with open_atomically(self._path, mode=0o600) as file:
            # The last byte is the empty array.
            file.write(msgspec.msgpack.encode(fields | {"submissions": ()})[:-1])
            file.write(_ARRAY_32_MARKER + len(submissions).to_bytes(4, "big"))
            file.writelines(map(msgspec.msgpack.encode, submissions))
        self.revision += 1


async def _fetch_lineage(client: NetworkClient, start: int) -> dict[_VersionKey, Version]:
    """Return the versions of the head's lineage whose numbers are at least `start`."""
    versions: dict[int, Version] = {}
    while page := await client.get_versions(start + len(versions)):
        versions.update((item.version, item) for item in page)
    lineage = {}
    with contextlib.suppress(KeyError):  # The lineage continues below `start`.
        for item in iterate_lineage(versions.__getitem__, start + len(versions) - 1):
            lineage[item.version, item.weights_hash] = item
    return lineage


class ExampleOrder:
    """The distinct examples of one dataset, in a fixed random order."""

    def __init__(self, ids: ExampleIds, random_generator: np.random.Generator) -> None:
        self._ids = ids
        self._sorted_ids, first_indices = np.unique(ids, return_index=True)
        ranks = random_generator.permutation(len(first_indices))
        self.indices = first_indices[ranks]
        self._positions = np.empty_like(ranks)  # In `indices`, of each sorted id.
        self._positions[ranks] = np.arange(len(ranks))

    def list_unused_indices(self, *used_id_arrays: ExampleIds) -> Indices:
        is_unused = np.ones(len(self._sorted_ids), bool)
        for start in range(0, len(used_id_arrays), _SEARCH_ARRAY_COUNT):
            # Unsorted or sparse keys miss the cache at every step of the search.
            used_ids = np.sort(np.concatenate(used_id_arrays[start : start + _SEARCH_ARRAY_COUNT]))
            ranks = np.searchsorted(self._sorted_ids, used_ids)
            ranks = ranks[ranks < len(self._sorted_ids)]
            is_present = self._sorted_ids[ranks] == used_ids[: len(ranks)]
            is_unused[self._positions[ranks[is_present]]] = False
        return self.indices[is_unused]

    def pack_ids(self, indices: Indices) -> bytes:
        return self._ids[indices].astype(_ID_TYPE).tobytes()
