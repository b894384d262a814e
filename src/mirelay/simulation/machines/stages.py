"""Orders the end of a run across machines, through the ledger alone.

A machine announces a stage by registering an account whose key any machine can derive. Only the
operator can issue the voucher for that, so the machines need no connection to each other.
"""

import asyncio
import contextlib
import enum
from collections.abc import Callable, Iterable

from blake3 import blake3

from mirelay.client.concurrency import run_concurrently
from mirelay.client.network_client import NetworkClient
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.signing import SigningKey
from mirelay.protocol.vouchers import VoucherToken

HARNESS_NAME = "harness"
_POLL_INTERVAL_S = 0.5


class Stage(enum.StrEnum):
    COLLECTIONS_SERVED = "collections-served"  # Of an actor process: its last contributor left.
    SETTLED = "settled"  # Of the harness: every turn is closed.
    CLIENTS_STOPPED = "clients-stopped"  # Of a machine: it records no further exchange.
    EXPORTED = "exported"  # Of the harness: the ledger's export is complete.
    OBSERVED = "observed"  # Of either: it no longer needs the replicas.


class StageBarrier:
    def __init__(
        self, client: NetworkClient, name: str, get_voucher: Callable[[Stage], VoucherToken]
    ) -> None:
        self._client = client
        self._name = name
        self._get_voucher = get_voucher

    async def announce_stage(self, stage: Stage) -> None:
        key = derive_stage_key(self._client.network_id, self._name, stage)
        request = self._get_voucher(stage).create_request(key.public_key)
        await self._client.submit_request(key, request)

    async def wait_for_stage(self, name: str, stage: Stage) -> None:
        account_id = derive_stage_key(self._client.network_id, name, stage).public_key
        while True:
            try:
                await self._client.get_account(account_id)
            except RequestError as error:
                if error.code is not ErrorCode.UNKNOWN_ACCOUNT:
                    raise
                await asyncio.sleep(_POLL_INTERVAL_S)
            else:
                return

    async def wait_for_machines(
        self, names: Iterable[str], stage: Stage, timeout_s: float
    ) -> list[str]:
        """Return the machines that did not reach `stage`. A lost one must not block the others."""
        missing_names = list(names)

        async def wait_for_machine(name: str) -> None:
            await self.wait_for_stage(name, stage)
            missing_names.remove(name)

        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout_s):
                await run_concurrently(map(wait_for_machine, missing_names))
        return missing_names


def derive_stage_key(network_id: str, name: str, stage: Stage) -> SigningKey:
    material = f"{network_id}/{name}/{stage}".encode()
    return SigningKey(blake3(material, derive_key_context="mirelay simulation stage").digest())
