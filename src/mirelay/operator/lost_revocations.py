"""Revokes validator keys again after a restore (journal/bug-F853-restore-loses-revocation.md).

Replicas are omitted, because a restored network can need an old replica's keys for its majority.
"""

import logging
import time
from pathlib import Path

from msgspec.structs import replace

from mirelay.client.confirmed_reads import confirm_current_view
from mirelay.client.generation_file import GenerationFile
from mirelay.client.network_client import NetworkClient
from mirelay.operator.health import fetch_replica_health
from mirelay.protocol.commands import ReplaceMember
from mirelay.protocol.network import Role
from mirelay.protocol.signing import SigningKey

COMMITTED_VALIDATORS_FILE = "committed-validators.json"  # Unlike the issued generations.

_logger = logging.getLogger(__name__)


async def repeat_lost_revocations(
    client: NetworkClient, operator_key: SigningKey, operator_directory: Path
) -> None:
    """Give each validator whose replacement the ledger has lost a key that nobody holds.

    The lost successor's key is not restored, because another lost entry may have revoked it.
    """
    generations = GenerationFile(operator_directory, COMMITTED_VALIDATORS_FILE).load_generations()
    for replica in await fetch_replica_health(client, range(client.replica_count)):
        # A certificate is delivered only after its replacement has been committed.
        reported_generations = replica.status.validator_generations if replica.status else {}
        for index, generation in reported_generations.items():
            generations[index] = max(generations[index], generation)
    await confirm_current_view(client)  # A concurrent replacement must not look like a lost one.
    for member in (await client.get_network()).members:
        if member.role is not Role.VALIDATOR or generations[member.index] <= member.generation:
            continue
        successor = replace(
            member,
            generation=max(generations[member.index] + 1, int(time.time())),
            public_key=SigningKey.generate().public_key,
        )
        await client.submit_request(operator_key, ReplaceMember(successor))
        _logger.warning(
            "The ledger lost a replacement of validator %d, so all its keys are now revoked. It "
            "decides nothing until you repeat `mirelay network replace validator %d`.",
            member.index,
            member.index,
        )
