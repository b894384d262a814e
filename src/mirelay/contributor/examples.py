"""Selects the examples of a turn, and remembers by content which ones were used."""

import asyncio
import contextlib
from typing import Literal

import msgspec
import numpy as np
from msgspec.structs import replace

from mirelay.client.network_client import NetworkClient
from mirelay.contributor.state import StateDirectory, StateError
from mirelay.ledger.lineage import iterate_lineage
from mirelay.protocol.records import Version
from mirelay.protocol.types import Message, Natural
from mirelay.storage.files import write_file_atomically
from mirelay.tasks.task import ExampleIds, Indices

_ID_TYPE = np.dtype("<u8")


_VersionKey = tuple[Natural, str]  # With the weights hash, since a restored ledger reuses numbers.


class _Submission(Message, frozen=True):
    version_key: _VersionKey  # Of the version that its acceptance creates.
    packed_ids: bytes
    is_used: bool = True


class _UsedExamplesFile(Message, frozen=True):
    format_version: Literal[1, 2]
    packed_ids: bytes  # Format 1 recorded no versions, so these stay used.
    submissions: tuple[_Submission, ...] = ()
    checked_key: _VersionKey | None = None  # `is_used` describes the lineage of this version.


class UsedExamples:
    """The ids that the head's lineage was trained on, in any dataset. It requires the device lock.

    journal/used-examples.md has the reasons for deriving them from the ledger.
    """

    def __init__(self, directory: StateDirectory) -> None:
        self._path = directory.used_examples_path
        try:
            self._set_content(
                msgspec.msgpack.decode(self._path.read_bytes(), type=_UsedExamplesFile)
            )
        except FileNotFoundError:
            self._set_content(_UsedExamplesFile(2, b""))
        except ValueError as error:
            raise StateError(f"Cannot read {self._path}: {error}") from error

    def add_ids(self, packed_ids: bytes) -> None:
        """Mark ids as used for ever. Adding one again has no effect."""
        ids = np.unique(np.frombuffer(self._content.packed_ids + packed_ids, _ID_TYPE))
        self._save_fields(packed_ids=ids.tobytes())

    def add_submission(self, version: int, weights_hash: str, packed_ids: bytes) -> None:
        """The ids count as used until `update_from_lineage`. A restart may repeat this call."""
        key = version, weights_hash
        others = [item for item in self._content.submissions if item.version_key != key]
        self._save_fields(submissions=(*others, _Submission(key, packed_ids)))

    async def update_from_lineage(self, client: NetworkClient) -> None:
        """Release the ids of each submission that was not accepted, or that was undone.

        It reads only the versions since the last call, unless the newest of that call was undone.
        """
        submissions, checked_key = self._content.submissions, self._content.checked_key
        if not submissions:
            return
        first_version = min(item.version_key[0] for item in submissions) - 1
        start = first_version if checked_key is None else checked_key[0]
        lineage = await _fetch_lineage(client, start)
        if checked_key not in lineage and start > first_version:
            start = first_version
            lineage = await _fetch_lineage(client, start)
        updated = [
            item
            if item.version_key[0] < start
            else replace(item, is_used=item.version_key in lineage)
            for item in submissions
        ]
        await asyncio.to_thread(
            self._save_fields, submissions=tuple(updated), checked_key=max(lineage, default=None)
        )

    def _save_fields(self, **fields: object) -> None:
        content = replace(self._content, format_version=2, **fields)
        if content != self._content:
            write_file_atomically(self._path, msgspec.msgpack.encode(content), mode=0o600)
            self._set_content(content)

    def _set_content(self, content: _UsedExamplesFile) -> None:
        parts = [item.packed_ids for item in content.submissions if item.is_used]
        self.ids: ExampleIds = np.frombuffer(b"".join([content.packed_ids, *parts]), _ID_TYPE)
        self._content = content


async def _fetch_lineage(client: NetworkClient, start: int) -> set[_VersionKey]:
    """Return the versions of the head's lineage whose numbers are at least `start`."""
    versions: dict[int, Version] = {}
    while page := await client.get_versions(start + len(versions)):
        versions.update((item.version, item) for item in page)
    keys = set()
    with contextlib.suppress(KeyError):  # The lineage continues below `start`.
        for item in iterate_lineage(versions.__getitem__, start + len(versions) - 1):
            keys.add((item.version, item.weights_hash))
    return keys


class ExampleOrder:
    """The distinct examples of one dataset, in a fixed random order."""

    def __init__(self, ids: ExampleIds, random_generator: np.random.Generator) -> None:
        self._ids = ids
        self._sorted_ids, first_indices = np.unique(ids, return_index=True)
        ranks = random_generator.permutation(len(first_indices))
        self.indices = first_indices[ranks]
        self._positions = np.empty_like(ranks)  # In `indices`, of each sorted id.
        self._positions[ranks] = np.arange(len(ranks))

    def list_unused_indices(self, used_ids: ExampleIds) -> Indices:
        used_ids = np.sort(used_ids)  # Unsorted keys miss the cache at every step of the search.
        ranks = np.searchsorted(self._sorted_ids, used_ids)
        is_in_range = ranks < len(self._sorted_ids)
        ranks, used_ids = ranks[is_in_range], used_ids[is_in_range]
        is_unused = np.ones(len(self._sorted_ids), bool)
        is_unused[self._positions[ranks[self._sorted_ids[ranks] == used_ids]]] = False
        return self.indices[is_unused]

    def pack_ids(self, indices: Indices) -> bytes:
        return self._ids[indices].astype(_ID_TYPE).tobytes()
