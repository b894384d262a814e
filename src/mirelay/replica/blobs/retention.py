"""Which blobs the committed ledger still needs: submissions, unarchived versions and metrics."""

from collections.abc import Iterator

import msgspec

from mirelay.consensus.messages import Entry
from mirelay.ledger.books import LedgerInvariantError
from mirelay.ledger.machine import Ledger
from mirelay.ledger.tables import AppendOnlyList
from mirelay.protocol import events
from mirelay.protocol.entries import GENESIS_INDEX
from mirelay.protocol.network import Genesis
from mirelay.protocol.records import Inverse
from mirelay.protocol.steering import Steering
from mirelay.replica.blobs.inventory import NamedBlob
from mirelay.replica.log_entries import iterate_operations


def list_entry_names(entry: Entry) -> list[NamedBlob]:
    operations = iterate_operations(entry)
    return [NamedBlob(entry.index, blob) for item in operations for blob in item.named_blobs]


class BlobRetention(msgspec.Struct):
    """A function of the applied entries. State snapshots follow these fields."""

    submission_names: dict[int, list[NamedBlob]] = msgspec.field(default_factory=dict)  # By turn.
    version_names: AppendOnlyList[NamedBlob] = msgspec.field(default_factory=AppendOnlyList)
    # By hash. None is released, because a salvaged log can end while any of them is current.
    metric_names: dict[str, NamedBlob] = msgspec.field(default_factory=dict)
    archived_version_count: int = 0
    archived_name_count: int = 0  # Of the first items of `version_names`.

    def iterate_names(self, genesis: Genesis) -> Iterator[NamedBlob]:
        yield from (NamedBlob(GENESIS_INDEX, blob) for blob in genesis.blobs)
        yield from self.version_names.iterate_from(self.archived_name_count)
        for names in self.submission_names.values():
            yield from names
        yield from self.metric_names.values()

    def apply_entry(self, entry: Entry, ledger: Ledger) -> list[NamedBlob]:
        """Return the names that `entry` releases. It must be the last entry of `ledger`."""
        released = list_entry_names(entry)  # Those of a refused command remain in this list.
        for event in ledger.last_entry.events:
            match event:
                case events.TurnSubmitted():
                    names = [NamedBlob(entry.index, blob) for blob in event.segments]
                    self.submission_names[event.turn_id] = names
                    for name in names:
                        released.remove(name)
                case events.VersionAccepted(turn_id=int(turn_id)):
                    names = self.submission_names.pop(turn_id, [])
                    segments = ledger.state.versions[event.version].segments
                    if tuple(name.blob for name in names) != segments:
                        raise LedgerInvariantError(f"{event} has segments that no entry names.")
                    for name in names:
                        self.version_names.append(name)
                case events.VersionAccepted(inverse=Inverse() as inverse):
                    for blob in inverse.segments:
                        self.version_names.append(name := NamedBlob(entry.index, blob))
                        released.remove(name)
                case events.TurnClosed() | events.TurnDeferred():
                    released += self.submission_names.pop(event.turn_id, ())
                case events.VersionsArchived():
                    released += self._archive_versions(event.archive.version_count, ledger)
                case events.SteeringChanged(steering=Steering(metric=metric)):
                    # A restore returns to an earlier metric without naming it.
                    is_named = metric is not None and NamedBlob(entry.index, metric) in released
                    if metric is not None and is_named and metric.hash not in self.metric_names:
                        self.metric_names[metric.hash] = name = NamedBlob(entry.index, metric)
                        released.remove(name)
        return released

    def _archive_versions(self, version_count: int, ledger: Ledger) -> list[NamedBlob]:
        versions = ledger.state.versions[self.archived_version_count : version_count]
        start = self.archived_name_count
        self.archived_version_count = version_count
        self.archived_name_count += sum(len(version.segments) for version in versions)
        return self.version_names[start : self.archived_name_count]
