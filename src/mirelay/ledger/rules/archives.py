"""The record that old versions are in an archive, so that replicas may drop them."""

from collections.abc import Iterable

from mirelay.ledger.lineage import CHECKPOINT_INTERVAL
from mirelay.ledger.state import LedgerState
from mirelay.protocol import commands, events
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.records import Turn


def get_archive_limit(max_version: int, open_turns: Iterable[Turn]) -> int:
    """Checking or undoing an open turn must not depend on the archive."""
    limit = min([max_version, *(turn.parent_version for turn in open_turns)])
    return limit - limit % CHECKPOINT_INTERVAL


def is_delegated(state: LedgerState, signer: str, request: commands.OperatorRequest) -> bool:
    """Return whether the archive policy lets `signer` send `request` instead of the operator."""
    return (
        isinstance(request, commands.ArchiveVersions)
        and (policy := state.archive_policy) is not None
        and (signer, request.archive.urls) == (policy.archiver_key, policy.urls)
        and request.archive.version_count
        <= max(len(state.versions) - policy.keep_count, state.archived_count)
    )


def archive_versions(state: LedgerState, request: commands.ArchiveVersions) -> list[events.Event]:
    archive, previous = request.archive, state.archive
    if archive.second_url in (None, archive.url):
        raise RequestError(
            ErrorCode.STATE_CONFLICT,
            f"{archive.url} would have the only copy. second_url must name another store.",
        )
    min_count = state.archived_count
    max_count = get_archive_limit(state.head.version, state.list_earliest_open_turns())
    version_count = archive.version_count
    if version_count % CHECKPOINT_INTERVAL or not min_count <= version_count <= max_count:
        raise RequestError(
            ErrorCode.STATE_CONFLICT,
            f"version_count={version_count} must be a multiple of {CHECKPOINT_INTERVAL} "
            f"from {min_count} to {max_count}.",
        )
    verified_count = min_count if previous and set(previous.urls) == set(archive.urls) else 0
    if request.first_verified_version > verified_count:
        raise RequestError(
            ErrorCode.STATE_CONFLICT,
            f"first_verified_version={request.first_verified_version} leaves version "
            f"{verified_count} unverified at {' or '.join(archive.urls)}.",
        )
    return [events.VersionsArchived(archive)]
