"""The ledger's records of the versions and turns that a submission is compared with."""

from collections.abc import AsyncIterator
from typing import NamedTuple

from mirelay.client.errors import InvalidResponseError
from mirelay.client.network_client import NetworkClient
from mirelay.ledger.lineage import get_base_version
from mirelay.protocol.records import Turn, Version
from mirelay.validation.copies import MAX_HISTORY_LENGTH, VERSION_COUNT
from mirelay.validation.findings import ReasonCode
from mirelay.validation.undone import MAX_UNDONE_COUNT
from mirelay.validator.lost_versions import LostVersions

# The limit on cosines compares each of the newest versions with its own ancestors.
_LINEAGE_LENGTH = VERSION_COUNT + MAX_HISTORY_LENGTH
_SEARCHED_TURN_COUNT = 256  # For refusals.
_BALANCED_VERSION_COUNT = 128  # Searched for the turns of further accounts.
MIN_ANCESTOR_COUNT = _LINEAGE_LENGTH - _BALANCED_VERSION_COUNT  # Of each of those versions.
_PAGE_SIZE = 64


class UndoneVersion(NamedTuple):
    turn_id: int
    parent: Version
    child: Version


class Ancestry(NamedTuple):
    lineage: list[Version]  # Oldest first.
    undone: list[UndoneVersion]  # Descendants of `lineage`, the nearest first.
    version: int  # The last of `lineage`, or a restore of it.

    def list_versions(self) -> list[Version]:
        records = [*self.lineage, *(item.child for item in self.undone)]
        return sorted(records, key=lambda record: record.version)


class HistoryReader:
    """A result depends on the ledger alone, and not on earlier calls."""

    def __init__(self, client: NetworkClient) -> None:
        self.lost_versions = LostVersions(client)
        self._client = client
        self._versions: dict[int, Version] = {}
        self._turns: dict[int, Turn] = {}

    async def fetch_ancestry(self, version: int) -> Ancestry:
        """Return the versions as they were while `version` was the head."""
        lineage: list[Version] = []
        undone: list[UndoneVersion] = []
        head_version = version
        next_version: int | None = version
        while next_version is not None and len(lineage) < _LINEAGE_LENGTH:
            record = await self._get_version(version)
            if version == next_version:
                lineage += [record] if record.restored_version is None else []
                next_version = get_base_version(record)
            elif record.turn_id is not None:
                parent = await self._get_version(version - 1)
                undone.append(UndoneVersion(record.turn_id, parent, record))
            version -= 1
        distances: dict[int, int] = {}
        for _, parent, child in reversed(undone):
            distances[child.version] = distances.get(parent.source_version, 0) + 1
        undone.sort(key=lambda item: distances[item.child.version])
        return Ancestry(lineage[::-1], undone[:MAX_UNDONE_COUNT], head_version)

    async def list_submissions(self, turn: Turn, lineage: list[Version]) -> list[Turn]:
        """Return the latest turns before `turn` that extend `lineage` or were refused as copies.

        They are oldest first. All have its recipe, on which the cosines of honest turns depend.
        """
        hashes = {record.weights_hash for record in lineage}
        accepted_ids = {  # The turn of the first version has no parent in `lineage`.
            record.turn_id
            for record in lineage[1:][-_BALANCED_VERSION_COUNT:]
            if record.turn_id is not None
        }
        turns = {item.turn_id: item async for item in self._iterate_earlier_submissions(turn)}
        for turn_id in accepted_ids - turns.keys():
            turns[turn_id] = await self.get_judged_turn(turn_id)
        result = [
            item
            for item in reversed(turns.values())
            if item.recipe_revision == turn.recipe_revision
            and (item.turn_id in accepted_ids or (_is_copy(item) and item.parent_hash in hashes))
        ]
        return sorted(result, key=lambda item: item.parent_version)

    async def count_inconclusive_siblings(self, turn: Turn) -> int:
        """Return how many earlier children of the parent of `turn` were refused inconclusively."""
        count = 0
        async for item in self._iterate_earlier_submissions(turn):
            if item.parent_version != turn.parent_version:
                break
            count += item.is_inconclusive
        return count

    async def _iterate_earlier_submissions(self, turn: Turn) -> AsyncIterator[Turn]:
        """Yield the turns that submitted before `turn`, newest first."""
        for _ in range(_SEARCHED_TURN_COUNT):
            if turn.submission is None or turn.submission.previous_turn_id is None:
                return
            yield (turn := await self.get_judged_turn(turn.submission.previous_turn_id))

    async def get_judged_turn(self, turn_id: int) -> Turn:
        """The turn must have left the pipeline. Its audit and settlement may be outdated."""
        if turn_id not in self._turns:
            self._turns[turn_id] = await self._client.get_turn(turn_id)
        return self._turns[turn_id]

    def discard_records_before(self, version: int) -> None:
        self._versions = {key: item for key, item in self._versions.items() if key >= version}
        self._turns = {
            key: item for key, item in self._turns.items() if item.parent_version >= version
        }

    async def _get_version(self, version: int) -> Version:
        if version not in self._versions:
            start = version if version - 1 in self._versions else max(version - _PAGE_SIZE + 1, 0)
            page = await self._client.get_versions(start, version - start + 1)
            self._versions.update((record.version, record) for record in page)
        if version not in self._versions:
            raise InvalidResponseError(f"The replica has no record of version {version}.")
        return self._versions[version]


def _is_copy(turn: Turn) -> bool:
    return turn.refusal is not None and turn.refusal.finding.code == ReasonCode.COPIED_DELTA
