"""Background readers and writers. Their exchanges give the checker much more to verify."""

import asyncio
import contextlib
import itertools
import math
import random
from collections.abc import Awaitable, Callable, Mapping
from typing import NoReturn

from mirelay.client.concurrency import run_until_first_exit
from mirelay.client.network_client import NetworkClient
from mirelay.operator.administration import Operator
from mirelay.protocol.commands import Request, WithdrawCredits
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.signing import Purpose, SigningKey
from mirelay.protocol.tokens import Invite
from mirelay.simulation.history import HistoryWriter
from mirelay.simulation.load.zipf import draw_zipf_index
from mirelay.simulation.recorder import ExchangeRecorder
from mirelay.simulation.scenario import LoadSettings

LOAD_CLIENT_PREFIX = "load-"
_CLIENT_COUNT = 4
_MAX_PENDING_COUNT = 64  # Of reads, and of writes. An outage delays further arrivals.
_VOUCHER_AMOUNT = 100
_RECENT_REQUEST_COUNT = 32
# Withdrawals race for a balance, and lookups race with the requests that they ask about.
_EXPECTED_CODES = (ErrorCode.INSUFFICIENT_FUNDS, ErrorCode.NOT_FOUND, ErrorCode.UNKNOWN_ACCOUNT)

_Operation = Callable[[NetworkClient], Awaitable[object]]


class BackgroundLoad:
    """Arrivals are Poisson, and accounts are chosen by Zipf's law."""

    def __init__(
        self,
        settings: LoadSettings,
        seed: int,
        invite: Invite,
        operator: Operator,
        history: HistoryWriter,
        on_receipt: Callable[[], object],
    ) -> None:
        self._settings = settings
        self._invite = invite
        self._operator = operator
        self._history = history
        self._on_receipt = on_receipt
        self._generator = random.Random(f"{seed}/load")
        self._keys = [SigningKey.generate()]
        self._requests: list[tuple[SigningKey, Request]] = []

    async def run(self) -> NoReturn:
        writes: dict[_Operation, int] = {
            self._register_account: 2,
            self._fund_account: 1,
            self._withdraw_credits: 5,
            self._repeat_request: 2,
        }
        reads: dict[_Operation, int] = {
            lambda client: client.get_head(): 2,
            lambda client: client.get_status(): 1,
            lambda client: client.get_account(self._choose_key().public_key): 4,
            self._read_receipt: 2,
            self._read_recent_turn: 1,
        }
        async with contextlib.AsyncExitStack() as stack:
            clients = [
                await stack.enter_async_context(self._create_client(index))
                for index in range(_CLIENT_COUNT)
            ]
            await self._fund_account(clients[0])
            await run_until_first_exit(
                self._generate_arrivals(clients, writes, self._settings.writes_per_second),
                self._generate_arrivals(clients, reads, self._settings.reads_per_second),
            )

    def _create_client(self, index: int) -> NetworkClient:
        recorder = ExchangeRecorder(self._history, f"{LOAD_CLIENT_PREFIX}{index}")
        return NetworkClient(self._invite, timeout_s=math.inf, observer=recorder)

    async def _generate_arrivals(
        self, clients: list[NetworkClient], weights: Mapping[_Operation, int], rate: float
    ) -> NoReturn:
        arrival_lock = asyncio.Lock()

        async def run_operations() -> NoReturn:
            while True:
                async with arrival_lock:
                    await asyncio.sleep(self._generator.expovariate(rate) if rate else math.inf)
                [operation] = self._generator.choices(list(weights), list(weights.values()))
                try:
                    await operation(self._generator.choice(clients))
                except RequestError as error:
                    if error.code not in _EXPECTED_CODES:
                        raise

        await run_until_first_exit(*(run_operations() for _ in range(_MAX_PENDING_COUNT)))

    def _choose_key(self) -> SigningKey:
        return self._keys[draw_zipf_index(self._generator, len(self._keys))]

    async def _submit_request(
        self, client: NetworkClient, key: SigningKey, request: Request
    ) -> None:
        self._requests = [*self._requests[-_RECENT_REQUEST_COUNT:], (key, request)]
        await client.submit_request(key, request)
        self._on_receipt()

    async def _redeem_voucher(self, client: NetworkClient, key: SigningKey) -> None:
        voucher = self._operator.issue_voucher(_VOUCHER_AMOUNT)
        await self._submit_request(client, key, voucher.create_request(key.public_key))

    async def _register_account(self, client: NetworkClient) -> None:
        key = SigningKey.generate()
        await self._redeem_voucher(client, key)
        self._keys.append(key)

    async def _fund_account(self, client: NetworkClient) -> None:
        await self._redeem_voucher(client, self._choose_key())

    async def _withdraw_credits(self, client: NetworkClient) -> None:
        request = WithdrawCredits(self._generator.randint(1, _VOUCHER_AMOUNT // 3), "load")
        await self._submit_request(client, self._choose_key(), request)

    async def _repeat_request(self, client: NetworkClient) -> None:
        """Send a recent request again. Its first attempt may still be in flight."""
        await client.submit_request(*self._generator.choice(self._requests))

    async def _read_receipt(self, client: NetworkClient) -> None:
        key, request = self._generator.choice(self._requests)
        await client.get_receipt(key.sign(client.network_id, Purpose.REQUEST, request).compute_id())

    async def _read_recent_turn(self, client: NetworkClient) -> None:
        for turn in itertools.islice((await client.get_status()).open_turns, 1):
            await client.get_turn(turn.turn_id)
