"""The protocol of a contributor: queue, prefetch, hold a turn, submit, and queue again."""

import asyncio
import contextlib
import logging
from collections.abc import Callable

from mirelay.client.concurrency import run_until_first_exit
from mirelay.client.errors import NetworkUnavailableError
from mirelay.client.network_client import NetworkClient
from mirelay.client.transfers import upload_segment
from mirelay.contributor.presence import PresenceLoop
from mirelay.contributor.state import Device
from mirelay.contributor.submission import EncodedTurn, load_encoded_turn, save_encoded_turn
from mirelay.contributor.work import WorkOptions
from mirelay.contributor.worker import Worker
from mirelay.protocol.api import PresenceReply, QueueState
from mirelay.protocol.commands import JoinQueue, SubmitTurn, WithdrawalCause, WithdrawTurn
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.records import Turn, TurnState
from mirelay.protocol.types import BlobReference

# The gate's thresholds are calibrated for turns down to this share of the full length.
_MIN_TURN_SHARE = 1 / 3
_SIGN_OFF_TIMEOUT_S = 3.0
_RESUBMIT_DELAY_S = 0.1
# The leader has changed, or its partial copy of a segment was damaged.
_UPLOAD_LOST_CODES = (ErrorCode.SEGMENT_MISSING, ErrorCode.HASH_MISMATCH)
# The turn is no longer in training, so there is nothing left to submit or to withdraw.
_TURN_ENDED_CODES = (ErrorCode.TURN_CLOSED, ErrorCode.STATE_CONFLICT, ErrorCode.DEADLINE_PASSED)

_logger = logging.getLogger(__name__)


class Contributor:
    """Takes turns until cancelled. Give `client` a `timeout_s` of `math.inf` to outlast outages.

    Only the ledger decides which turn the account holds, and `turn_id` fences every request, so
    no restart or second process can cause a second charge. `on_receipt` receives each turn after
    its verdict and, if it was accepted, again after its settlement. Subclasses may override the
    public steps `send_poll`, `upload_segments`, `submit_turn`, `withdraw_turn` and `sign_off`.
    """

    def __init__(
        self,
        client: NetworkClient,
        device: Device,
        options: WorkOptions,
        on_receipt: Callable[[Turn], None] = lambda turn: None,
    ) -> None:
        self.client = client
        self.key = device.directory.load_key()
        self.worker = Worker(client, device, options)
        self.presence = PresenceLoop(device, self.send_poll)
        self._on_receipt = on_receipt
        self._submission_path = device.directory.submission_path
        self._window_ends_ms: dict[int, int] = {}  # Of accepted turns, by turn id.

    async def run(self, turn_count: int | None = None) -> None:
        """Return after the verdicts of `turn_count` turns. Payment does not need this process."""
        await self.worker.check_options()
        try:
            await run_until_first_exit(self.presence.run(), self._take_turns(turn_count))
        finally:
            with contextlib.suppress(TimeoutError, NetworkUnavailableError, RequestError):
                async with asyncio.timeout(_SIGN_OFF_TIMEOUT_S):
                    await self.sign_off()

    async def send_poll(self) -> PresenceReply:
        return await self.client.send_presence(
            self.key,
            self.presence.create_presence,
            reconnect_delay_s=self.presence.reconnect_delay_s,
        )

    async def upload_segments(self, encoded: EncodedTurn) -> tuple[BlobReference, ...]:
        references = [
            await upload_segment(self.client, self.key, encoded.turn_id, segment)
            for segment in encoded.segments
        ]
        return tuple(references)

    async def submit_turn(self, encoded: EncodedTurn) -> None:
        while True:
            try:
                segments = await self.upload_segments(encoded)
                request = SubmitTurn(encoded.turn_id, segments, encoded.weights_hash)
                await self.client.submit_request(self.key, request)
                return
            except RequestError as error:
                if error.code not in _UPLOAD_LOST_CODES:
                    raise
            await asyncio.sleep(_RESUBMIT_DELAY_S)

    async def withdraw_turn(self, turn_id: int, cause: WithdrawalCause) -> None:
        await self.client.submit_request(self.key, WithdrawTurn(turn_id, cause))

    async def sign_off(self) -> None:
        """Retract readiness and withdraw an unfinished turn, which costs less than its expiry."""
        if self.presence.weights_hash is None and self.presence.turn_id is None:
            return
        self.presence.weights_hash = None
        turn = (await self.send_poll()).turn
        if turn is not None and turn.state is TurnState.TRAINING:
            _logger.info("Withdrawing from turn %d before stopping.", turn.turn_id)
            await self.withdraw_turn(turn.turn_id, WithdrawalCause.STOPPED)

    async def _take_turns(self, turn_count: int | None) -> None:
        reply: PresenceReply | None = None
        finished_count, description = 0, ""
        while finished_count != turn_count:
            reply = await self.presence.wait_for_reply(reply)
            if description != (description := _describe_queue_state(reply)):
                _logger.info("%s", description)
            if reply.turn is not None:
                await self._hold_turn(reply.turn)
                finished_count += 1
                continue
            if reply.state is QueueState.CALLED:
                await self._prefetch_head(reply)
            elif reply.state is QueueState.IDLE and await self._join_queue():
                reply = self.presence.reply  # It may predate the ticket, so wait for the next.
                self.presence.request_poll()
            await self._report_settlements()

    async def _join_queue(self) -> bool:
        """Return False while the credits for a deposit are locked in an earlier turn."""
        self.worker.check_unused_examples()
        open_turns = (await self.client.get_status()).open_turns
        account = await self.client.get_account(self.key.public_key)
        deposit = (await self.client.get_genesis()).parameters.deposit
        has_open_turn = any(turn.account_id == account.account_id for turn in open_turns)
        if has_open_turn and account.balance + account.sponsored_balance < deposit:
            return False
        try:
            await self.client.submit_request(self.key, JoinQueue())
        except RequestError as error:
            if error.code is not ErrorCode.ALREADY_QUEUED:
                raise
        return True

    async def _prefetch_head(self, reply: PresenceReply) -> None:
        # A ledger that was restored from a backup issues the same turn ids again.
        self._submission_path.unlink(missing_ok=True)
        try:
            await self.worker.discard_lost_versions(reply.head_version, reply.head_hash)
            await self.worker.prepare_turn(reply.head_version)
        except NetworkUnavailableError as error:
            _logger.warning("Cannot obtain version %d: %s", reply.head_version, error)
        else:
            self.presence.announce_weights(reply.head_hash)

    async def _hold_turn(self, turn: Turn) -> None:
        self.presence.weights_hash = None
        if turn.state is TurnState.TRAINING:
            await run_until_first_exit(
                self._finish_turn(turn), self._wait_for_turn_exit(turn.turn_id, TurnState.TRAINING)
            )
            self.presence.request_poll()
        await self._wait_for_turn_exit(turn.turn_id, TurnState.TRAINING, TurnState.SUBMITTED)
        self.presence.progress = 0.0
        self._submission_path.unlink(missing_ok=True)
        turn = await self.client.get_turn(turn.turn_id)
        if turn.settlement is None and turn.window_end_ms is not None:
            self._window_ends_ms[turn.turn_id] = turn.window_end_ms
        self._on_receipt(turn)

    async def _wait_for_turn_exit(self, turn_id: int, *states: TurnState) -> None:
        reply = await self.presence.wait_for_reply(None)
        while reply.turn and reply.turn.turn_id == turn_id and reply.turn.state in states:
            reply = await self.presence.wait_for_reply(reply)

    async def _finish_turn(self, turn: Turn) -> None:
        encoded = await asyncio.to_thread(load_encoded_turn, self._submission_path, turn.turn_id)
        result = encoded or await self._train_turn(turn)
        try:
            if isinstance(result, WithdrawalCause):
                await self.withdraw_turn(turn.turn_id, result)
            else:
                await self.submit_turn(result)
        except RequestError as error:
            if error.code not in _TURN_ENDED_CODES:
                raise
            _logger.warning("%s", error)

    async def _train_turn(self, turn: Turn) -> EncodedTurn | WithdrawalCause:
        recent_versions = await self.worker.prepare_turn(turn.parent_version)
        if (time_limit_s := await self._compute_time_limit_s(turn)) is None:
            _logger.warning("Withdrawing from turn %d: too little time is left.", turn.turn_id)
            return WithdrawalCause.OUT_OF_TIME

        def record_progress(progress: float) -> None:
            self.presence.progress = progress

        result = await self.worker.compute_turn(
            turn.turn_id, turn.parent_hash, recent_versions, time_limit_s, record_progress
        )
        await self.worker.record_used_examples(result.used_example_count)
        if result.encoded is None:
            _logger.warning("Withdrawing from turn %d. %s", turn.turn_id, result.message)
            return WithdrawalCause.SELF_CHECK
        try:
            await asyncio.to_thread(save_encoded_turn, self._submission_path, result.encoded)
        except OSError as error:
            _logger.warning("A restart would have to train this turn again: %s", error)
        return result.encoded

    async def _compute_time_limit_s(self, turn: Turn) -> float | None:
        """Return the training time that the deadline allows, or None if it is too short."""
        parameters = (await self.client.get_genesis()).parameters
        # Half of the slack of a full turn stays reserved for encoding, checking and uploading.
        reserve_ms = (parameters.turn_timeout_ms - parameters.turn_duration_ms) / 2
        end_ms = turn.deadline_ms - reserve_ms
        if end_ms - self.presence.estimate_time_ms() < parameters.turn_duration_ms:
            # The estimate is too high after an outage, so only a new reply may shorten the turn.
            self.presence.request_poll()
            await self.presence.wait_for_reply(self.presence.reply)
        time_limit_ms = min(end_ms - self.presence.estimate_time_ms(), parameters.turn_duration_ms)
        is_sufficient = time_limit_ms >= _MIN_TURN_SHARE * parameters.turn_duration_ms
        return time_limit_ms / 1000 if is_sufficient else None

    async def _report_settlements(self) -> None:
        for turn_id, window_end_ms in list(self._window_ends_ms.items()):
            if self.presence.estimate_time_ms() >= window_end_ms:
                turn = await self.client.get_turn(turn_id)
                if turn.settlement is not None:
                    del self._window_ends_ms[turn_id]
                    self._on_receipt(turn)


def _describe_queue_state(reply: PresenceReply) -> str:
    if reply.turn is not None:
        return f"Holding turn {reply.turn.turn_id} on version {reply.turn.parent_version}."
    if reply.state is QueueState.CALLED:
        return f"Called: preparing version {reply.head_version}."
    if reply.state is QueueState.WAITING:
        return f"Waiting behind {reply.position} online contributors. Waiting is free."
    return "Joining the queue as soon as the balance covers a deposit."
