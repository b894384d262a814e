"""Verifies an export from the position that an earlier run has stored (journal/backup.md)."""

from collections.abc import Iterable
from contextlib import closing
from pathlib import Path

from mirelay.ledger.verification import VerificationSummary, VerifiedPosition, resume_verification
from mirelay.protocol.rules_versions import MIN_RULES_VERSION
from mirelay.replica.blobs.retention import BlobRetention
from mirelay.replica.core import AppliedState
from mirelay.replica.disk.snapshot_database import UnusableSnapshotError
from mirelay.replica.disk.state_store import StateStore
from mirelay.storage.files import lock_directory

_STATE_DIRECTORY = "verified-ledger-state"  # It can be deleted, so no user's file has this name.


def verify_new_entries(lines: Iterable[bytes], directory: Path) -> VerificationSummary:
    """Only a valid export advances the position in `directory`."""
    with (
        lock_directory(directory),
        closing(StateStore(directory / _STATE_DIRECTORY, VerifiedPosition)) as store,
    ):
        # The checks of retired rules keep a state of their own.
        if store.saved and store.saved[1].ledger_state.rules_version < MIN_RULES_VERSION:
            store.clear()
        start = (store.saved[0], store.saved[1].ledger_state) if store.saved else None
        try:
            summary, position, state = resume_verification(lines, start)
            store.save_state(position, AppliedState(state, BlobRetention()))
        except UnusableSnapshotError as error:
            store.clear()
            raise OSError(f"The damaged {error} is deleted. Repeat this command.") from error
        return summary
