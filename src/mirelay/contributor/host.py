"""The outer loop of a contributor: queue, succeed the holder, hold a turn, and queue again."""

import asyncio
import contextlib
import logging
from collections.abc import Callable

from mirelay.client.concurrency import run_until_first_exit
from mirelay.client.errors import NetworkUnavailableError
from mirelay.client.network_client import NetworkClient
from mirelay.client.streams import RETRY_DELAY_S
from mirelay.contributor.following import Follower
from mirelay.contributor.holding import TurnHolder
from mirelay.contributor.presence import PresenceLoop
from mirelay.contributor.requests import TurnRequests
from mirelay.contributor.state import Device
from mirelay.contributor.succession import Successor
from mirelay.contributor.work import WorkOptions
from mirelay.contributor.worker import Worker
from mirelay.protocol.api import PresenceReply, QueueState
from mirelay.protocol.commands import JoinQueue
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.network import CLIENT_VERSION
from mirelay.protocol.records import Outcome, Turn, TurnState

_SIGN_OFF_TIMEOUT_S = 3.0
_STOP_REPLY_TIMEOUT_S = 30.0  # A stop does not wait for the end of a longer outage.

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
        self._holder: TurnHolder | None = None  # It outlives an interrupted turn, for `sign_off`.
        self._is_usage_current = False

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

    async def prepare_stop(self) -> None:
        """Decline further turns, and return once cancelling `run` would lose no finished result."""
        presence, holder = self.presence, self._holder
        presence.announce_stop()
        if holder is None or not holder.has_undelivered_result:
            return
        _logger.warning(
            "Stopping once the finished result of turn %d is delivered, or no longer needed. "
            "Press Ctrl-C again to stop now, which can cost a fee.",
            holder.turn_id,
        )
        reply = await presence.wait_for_reply(None)
        with contextlib.suppress(TimeoutError):
            while reply.turn is not None and reply.turn.state is TurnState.TRAINING:
                async with asyncio.timeout(_STOP_REPLY_TIMEOUT_S):
                    reply = await presence.wait_for_reply(reply)

    async def sign_off(self) -> None:
        """Retract readiness, and end a turn in training, which costs less than its expiry."""
        if self.presence.reply is None:
            return
        self.presence.announce_stop()
        turn = (await self.send_poll()).turn
        while turn is not None and turn.is_awaiting_draw:  # The leader's next entry has the draw.
            await asyncio.sleep(RETRY_DELAY_S)
            turn = (await self.send_poll()).turn
        if turn is not None and turn.state is TurnState.TRAINING:
            await (self._holder or self._create_holder(turn)).leave_turn(turn)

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
            if not self._is_usage_current:
                await self._update_used_examples()
            # A ledger that was restored from a backup issues the same turn ids again.
            self.device.directory.submission_path.unlink(missing_ok=True)
            if self.presence.accepts_calls:
                await successor.handle_reply(reply)
            else:
                self.worker.discard_training()
                self.presence.weights_hash = None
            needs_ticket = reply.state is QueueState.IDLE and not self.presence.is_stopping
            if needs_ticket and await self._join_queue(max_deposit):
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
        self._holder = self._create_holder(turn)
        turn = await self._holder.hold_turn()
        self._holder = None
        if not turn.is_superseded:  # A superseded turn records none, and the next one is urgent.
            await self._update_used_examples()
        if turn.settlement is None and turn.window_end_ms is not None:
            self._window_ends_ms[turn.turn_id] = turn.window_end_ms
        self._on_receipt(turn)
        return turn

    def _create_holder(self, turn: Turn) -> TurnHolder:
        return TurnHolder(turn, self, self.device, self.presence, self.follower, self.worker)

    async def _update_used_examples(self) -> None:
        await self.worker.used_examples.update_from_lineage(self.client)
        self._is_usage_current = True

    async def _report_settlements(self) -> None:
        for turn_id, window_end_ms in list(self._window_ends_ms.items()):
            if self.presence.estimate_time_ms() >= window_end_ms:
                turn = await self.client.get_turn(turn_id)
                if turn.settlement is not None:
                    del self._window_ends_ms[turn_id]
                    self._is_usage_current &= turn.settlement.outcome is Outcome.PAID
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
