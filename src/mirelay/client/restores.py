"""Detects that a ledger lacks a stored checkpoint, and finds the checkpoint to replace it."""

import asyncio
import contextlib
import itertools
import ssl
from collections.abc import Callable, Mapping, Sequence
from functools import partial
from typing import cast

import msgspec

from mirelay.client.checkpoint_file import CheckpointFile, CheckpointFileError
from mirelay.client.confirmed_reads import confirm_current_view
from mirelay.client.errors import HistoryDivergedError, NetworkUnavailableError
from mirelay.client.generation_file import GenerationFile
from mirelay.client.membership import list_replica_ids
from mirelay.client.network_client import NetworkClient
from mirelay.protocol.checkpoints import LedgerPosition
from mirelay.protocol.errors import RequestError
from mirelay.protocol.network import Role, arrange_by_index
from mirelay.protocol.tokens import Invite

_MEMBERS_TIMEOUT_S = 10.0


class Restore(msgspec.Struct, frozen=True):
    lost_checkpoint: LedgerPosition
    checkpoint: LedgerPosition  # The head of the restored ledger.
    version: int


async def find_restored_urls(
    invite: Invite,
    internal_context: ssl.SSLContext | None = None,
    *,
    earlier_urls: Mapping[int, Sequence[str]] | None = None,
) -> tuple[str, ...]:
    """Return `invite.urls`, with another URL for each replica that answers only there.

    A stored URL can come from a replacement that the restore lost. The candidates are a replica's
    `earlier_urls`, and then the ledger's URL. A replica with an empty list is known to have never
    been replaced, and keeps its URL, which may name a proxy that is down. `internal_context` has
    the client certificate if `invite.urls` are the internal ports. The result has exactly the
    ledger's replicas, because a restore can also lose an addition or a removal.
    """
    urls, is_internal = list(invite.urls), internal_context is not None
    create_client = partial(NetworkClient, ssl_context=internal_context, is_internal=is_internal)
    earlier_urls = earlier_urls or {}
    missing_ids = await _find_unreachable_ids(invite, create_client)
    missing_ids -= {index for index, items in earlier_urls.items() if not items}

    def create_invite(changes: Mapping[int, str]) -> Invite:
        changed_urls = tuple(changes.get(index, url) for index, url in enumerate(urls))
        return msgspec.structs.replace(invite, urls=changed_urls)

    async def adopt_reachable_urls(candidates: Mapping[int, str | None]) -> None:
        changes = {i: url for i in missing_ids if (url := candidates.get(i)) and url != urls[i]}
        if changes:
            unreachable_ids = await _find_unreachable_ids(create_invite(changes), create_client)
            for index in changes.keys() - unreachable_ids:
                urls[index] = changes[index]
                missing_ids.remove(index)

    for candidates in itertools.zip_longest(*earlier_urls.values()):
        await adopt_reachable_urls(dict(zip(earlier_urls, candidates, strict=True)))
    try:
        async with create_client(create_invite({}), timeout_s=_MEMBERS_TIMEOUT_S) as client:
            members = (await client.get_network()).members
    except NetworkUnavailableError:
        return tuple(urls)
    ledger_urls = {
        member.index: (member.internal_url if is_internal else member.url) or ""
        for member in members
        if member.role is Role.REPLICA
    }
    await adopt_reachable_urls(ledger_urls)
    known_urls = dict(enumerate(urls))
    return arrange_by_index({i: known_urls.get(i) or url for i, url in ledger_urls.items()}, "")


async def _find_unreachable_ids(
    invite: Invite, create_client: Callable[[Invite], NetworkClient]
) -> set[int]:
    replica_ids = set(list_replica_ids(invite.urls))

    async def probe_replica(replica_id: int) -> None:
        with contextlib.suppress(NetworkUnavailableError, RequestError):
            async with create_client(invite) as client:
                if (await client.get_replica_status(replica_id)).replica_id == replica_id:
                    replica_ids.remove(replica_id)

    await asyncio.gather(*map(probe_replica, replica_ids))
    return replica_ids


async def detect_restore(
    invite: Invite, checkpoint_file: CheckpointFile, generation_file: GenerationFile
) -> Restore | None:
    """Return None if the ledger contains the stored checkpoint.

    A restored network may run on keys that a lost entry revoked, so `generation_file` is reset to
    what a majority of the replicas reports.
    """
    async with NetworkClient(invite) as client:
        if 2 * await client.learn_revocations() > client.replica_count:
            generation_file.replace_generations(client.generations)
    stored_checkpoint = LedgerPosition(0, None)  # Stands for a damaged file.
    read_error: NetworkUnavailableError | None = None
    try:
        if (checkpoint := checkpoint_file.load_checkpoint()) is None:
            return None
        stored_checkpoint = checkpoint
        async with NetworkClient(
            invite, checkpoint_file=checkpoint_file, generation_file=generation_file
        ) as client:
            await client.get_network()
            return None
    except (HistoryDivergedError, CheckpointFileError):
        pass
    except NetworkUnavailableError as error:
        # Only the leader refuses a checkpoint after the ledger's end, and its URL may be unknown.
        read_error = error
    async with NetworkClient(invite, generation_file=generation_file) as client:
        # Not the signed head: the restored ledger may name the key of no running replica.
        await confirm_current_view(client)
        if read_error is not None and client.index >= stored_checkpoint.ledger_index:
            raise read_error
        status = await client.get_status()
        return Restore(stored_checkpoint, cast(LedgerPosition, client.checkpoint), status.version)
