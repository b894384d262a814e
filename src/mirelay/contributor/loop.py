"""The outer loop of a contributor: queue, succeed the holder, hold a turn, and queue again."""

import asyncio
import contextlib
import logging
from collections.abc import Callable

from mirelay.client.concurrency import run_until_first_exit
from mirelay.client.errors import NetworkUnavailableError
from mirelay.client.network_client import NetworkClient
from mirelay.contributor.following import Follower
from mirelay.contributor.holding import TurnHolder
from mirelay.contributor.presence import PresenceLoop
from mirelay.contributor.requests import TurnRequests
from mirelay.contributor.state import Device
from mirelay.contributor.succession import Successor
from mirelay.contributor.work import WorkOptions
from mirelay.contributor.worker import Worker
from mirelay.protocol.api import PresenceReply, QueueState
from mirelay.protocol.commands import JoinQueue, WithdrawalCause
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.network import CLIENT_VERSION
from mirelay.protocol.records import Outcome, Turn, TurnState

_SIGN_OFF_TIMEOUT_S = 3.0

_logger = logging.getLogger(__name__)


class Contributor(TurnRequests):
    """Takes turns until cancelled. Give `client` a `timeout_s` of `math.inf` to outlast outages.

    Only the ledger decides which turn the account holds, and `turn_id` fences every request, so
    no restart or second process can cause a second charge. `on_receipt` receives each turn after
    its verdict and, if it was accepted, again after its settlement. Subclasses may override
    `send_poll`, `hold_turn`, `sign_off` and the methods of `TurnRequests`.
    """

    worker_type = Worker

    def __init__(
        self,
        client: NetworkClient,
        device: Device,
        options: WorkOptions,
        on_receipt: Callable[[Turn], None] = lambda turn: None,
    ) -> None:
        super().__init__(client, device.directory.load_key())
        self.device = device
        self.worker = self.worker_type(client, device, options)
        self.presence = PresenceLoop(device, self.send_poll)
        self.follower = Follower(
            client,
            self.presence,
            device.directory.weights_directory,
            options.recent_version_count,
            options.on_milestone,
            options.max_cache_bytes,
        )
        self.presence.get_progress = self.worker.get_progress
        self.presence.estimate_ready_ms = self.follower.estimate_ready_ms
        self._on_receipt = on_receipt
        self._window_ends_ms: dict[int, int] = {}  # Of accepted turns, by turn id.

    async def run(self, turn_count: int | None = None, max_deposit: int | None = None) -> None:
        """Return after the verdicts of `turn_count` turns. Payment does not need this process.

        A superseded turn does not count, because only the next turn can pay its fee. Without
        `max_deposit`, the account's last agreement applies, or at first the current deposit.
        """
        await self.worker.check_options()
        max_deposit = await self._agree_to_deposit(max_deposit)
        try:
            await run_until_first_exit(
                self.presence.run(), self.follower.run(), self._take_turns(turn_count, max_deposit)
            )
        finally:
            self.worker.discard_training()
            with contextlib.suppress(TimeoutError, NetworkUnavailableError, RequestError):
                async with asyncio.timeout(_SIGN_OFF_TIMEOUT_S):
                    await self.sign_off()

    async def send_poll(self) -> PresenceReply:
        return await self.client.send_presence(
            self.key,
            self.presence.create_presence,
            reconnect_delay_s=self.presence.reconnect_delay_s,
        )

    async def sign_off(self) -> None:
        """Retract readiness and withdraw an unfinished turn, which costs less than its expiry."""
        if self.presence.reply is None:
            return
        self.presence.announce_stop()
        turn = (await self.send_poll()).turn
        if turn is not None and turn.state is TurnState.TRAINING:
            _logger.warning(
                "Withdrawing from turn %d. `mirelay status` shows any fee.", turn.turn_id
            )
            await self.withdraw_turn(turn.turn_id, WithdrawalCause.STOPPED)

    async def _take_turns(self, turn_count: int | None, max_deposit: int) -> None:
        successor = Successor(self.client, self.presence, self.follower, self.worker)
        reply: PresenceReply | None = None
        finished_count, description = 0, ""
        while finished_count != turn_count:
            reply = await self.presence.wait_for_reply(reply)
            if description != (description := _describe_queue_state(reply)):
                _logger.info("%s", description)
            if reply.turn is not None:
                turn = await self.hold_turn(reply.turn)
                is_rejected = turn.settlement and turn.settlement.outcome is Outcome.REJECTED
                finished_count += bool(is_rejected or not turn.is_superseded)
                continue
            # A ledger that was restored from a backup issues the same turn ids again.
            self.device.directory.submission_path.unlink(missing_ok=True)
            if self.presence.accepts_calls:
                await successor.handle_reply(reply)
            else:
                self.worker.discard_training()
                self.presence.weights_hash = None
            if reply.state is QueueState.IDLE and await self._join_queue(max_deposit):
                reply = self.presence.reply  # It may predate the ticket, so wait for the next.
                self.presence.request_poll()
            await self._report_settlements()

    async def _agree_to_deposit(self, max_deposit: int | None) -> int:
        """The ledger remembers the agreement, so it also survives a move to another machine."""
        account = await self.client.get_account(self.key.public_key)
        max_deposit = (
            max_deposit or account.max_deposit or (await self.client.get_parameters()).deposit
        )
        if account.ticket is not None and account.max_deposit != max_deposit:
            await self._request_ticket(max_deposit)
        return max_deposit

    async def _join_queue(self, max_deposit: int) -> bool:
        """Return False while the credits for a deposit are locked in an earlier turn."""
        await self.worker.check_unused_examples()
        status = await self.client.get_status()
        account = await self.client.get_account(self.key.public_key)
        has_open_turn = any(turn.account_id == account.account_id for turn in status.open_turns)
        if has_open_turn and account.total_balance < status.parameters.deposit:
            return False
        await self._request_ticket(max_deposit)
        return True

    async def _request_ticket(self, max_deposit: int) -> None:
        try:
            await self.client.submit_request(self.key, JoinQueue(max_deposit, CLIENT_VERSION))
        except RequestError as error:
            if error.code is not ErrorCode.ALREADY_QUEUED:
                raise

    async def hold_turn(self, turn: Turn) -> Turn:
        self.presence.weights_hash = None
        holder = TurnHolder(turn, self, self.device, self.presence, self.follower, self.worker)
        turn = await holder.hold_turn()
        if turn.settlement is None and turn.window_end_ms is not None:
            self._window_ends_ms[turn.turn_id] = turn.window_end_ms
        self._on_receipt(turn)
        return turn

    async def _report_settlements(self) -> None:
        for turn_id, window_end_ms in list(self._window_ends_ms.items()):
            if self.presence.estimate_time_ms() >= window_end_ms:
                turn = await self.client.get_turn(turn_id)
                if turn.settlement is not None:
                    del self._window_ends_ms[turn_id]
                    self._on_receipt(turn)


def _describe_queue_state(reply: PresenceReply) -> str:
    if (turn := reply.turn) is not None:
        return f"Holding turn {turn.turn_id} on version {turn.parent_version}, as {turn.role}."
    if reply.state is QueueState.PROVISIONAL:
        return f"Starting on the probable successor of version {reply.head_version}, at no risk."
    if reply.state is QueueState.CALLED:
        return f"Called: preparing version {reply.head_version}."
    if reply.state is QueueState.WAITING:
        return f"Waiting behind {reply.position} online contributors. Waiting is free."
    return "Joining the queue as soon as the balance covers a deposit."
