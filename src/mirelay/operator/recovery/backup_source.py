"""Whether a majority confirms that a backup is current (journal/bugs/U8-unconfirmed-backup.md)."""

import asyncio
import time
from functools import partial
from pathlib import Path
from typing import cast

from mirelay.client.confirmed_reads import LEADER_CHANGE_TIMEOUT_S, confirm_current_view
from mirelay.client.errors import HistoryDivergedError, NetworkUnavailableError
from mirelay.client.network_client import NetworkClient
from mirelay.operator.recovery.backup import BackupSummary, create_backup, read_entry_hash
from mirelay.operator.recovery.backup_files import BackupError
from mirelay.protocol.checkpoints import LedgerPosition
from mirelay.protocol.errors import RequestError
from mirelay.protocol.node_config import ReplicaConfig
from mirelay.protocol.tls_contexts import create_client_context
from mirelay.protocol.tokens import Invite

_RETRY_DELAYS_S = (0.5, 5.0)  # A majority can commit an entry before this disk has it.
_REMEDY = (
    "Check `mirelay network status`, and back up a current replica. "
    "To copy a stopped or outdated one on purpose, add --offline."
)


def create_confirmed_backup(
    config: ReplicaConfig, backup_directory: Path, *, is_full_check: bool = False
) -> BackupSummary:
    """Write the backup, and raise `BackupError` unless it has every entry committed before."""
    update_backup = partial(create_backup, config, backup_directory, is_full_check=is_full_check)
    try:
        checkpoint = asyncio.run(_fetch_confirmed_checkpoint(config))
    except (NetworkUnavailableError, RequestError, HistoryDivergedError) as error:
        summary = update_backup()
        raise BackupError(
            f"{backup_directory} has the {summary.last_index} entries of replica {config.index}, "
            f"but no majority confirms that they are current. {error.__cause__ or error} {_REMEDY}"
        ) from error
    summary = update_backup()
    for delay_s in _RETRY_DELAYS_S:
        if summary.last_index < checkpoint.ledger_index:
            time.sleep(delay_s)
            summary = update_backup()
    if read_entry_hash(backup_directory, checkpoint.ledger_index) != checkpoint.ledger_hash:
        raise BackupError(
            f"{backup_directory} has the {summary.last_index} entries of {config.data_directory}, "
            f"which lack the majority's entry {checkpoint.ledger_index}. Replica {config.index} is "
            f"stopped, lags, runs from another data directory, or has another history. {_REMEDY}"
        )
    return summary


async def _fetch_confirmed_checkpoint(config: ReplicaConfig) -> LedgerPosition:
    ca_pem = config.ca_file.read_text(encoding="utf-8-sig")
    async with NetworkClient(
        Invite(config.network_id, ca_pem, tuple(peer.internal_url for peer in config.replicas)),
        ssl_context=create_client_context(ca_pem, config.certificate_file, config.tls_key_file),
        timeout_s=LEADER_CHANGE_TIMEOUT_S,
        is_internal=True,
    ) as client:
        await client.get_network()  # `config` lacks the addresses of later replacements.
        await confirm_current_view(client)
        return cast(LedgerPosition, client.checkpoint)
