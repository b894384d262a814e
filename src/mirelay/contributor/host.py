"""Runs the effects of `ContributorCore` with asyncio. It makes no decision of its own."""

import asyncio
import contextlib
import dataclasses
import itertools
import logging
import math
import time
from collections.abc import Awaitable, Callable, Sequence
from typing import Any

from msgspec import UNSET

from mirelay.client.concurrency import run_concurrently
from mirelay.client.errors import NetworkUnavailableError
from mirelay.client.frozen_blobs import fetch_frozen_blobs
from mirelay.client.network_client import NetworkClient
from mirelay.client.transfers import upload_segment
from mirelay.contributor import effects
from mirelay.contributor.check.link_probe import measure_uplink
from mirelay.contributor.check.resources import require_resources
from mirelay.contributor.core import ContributorCore
from mirelay.contributor.data_stamps import has_example_stamps
from mirelay.contributor.effect_runner import EffectRunner
from mirelay.contributor.moved_records import require_current_record, require_retained_submission
from mirelay.contributor.pacing import TurnBudget
from mirelay.contributor.pay_forecast import round_example_count
from mirelay.contributor.privacy_terms import require_shown_guarantee
from mirelay.contributor.selections import read_decision_stamps
from mirelay.contributor.state import Device
from mirelay.contributor.submission import (
    EncodedTurn,
    SelfCheckError,
    load_encoded_turn,
    save_encoded_turn,
)
from mirelay.contributor.tickets import agree_to_deposit, can_cover_deposit, join_queue
from mirelay.contributor.turn_machine import StopMode
from mirelay.contributor.work import TurnTerms, WorkOptions
from mirelay.contributor.worker import Worker
from mirelay.protocol.api import Presence, PresenceReply, QueueState, compute_late_reply_ms
from mirelay.protocol.commands import SubmitTurn, WithdrawalCause, WithdrawTurn
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.records import Turn
from mirelay.weights.model_weights import Weights
from mirelay.weights.segment import link_segments

_SIGN_OFF_TIMEOUT_S = 3.0
_STOP_REPLY_TIMEOUT_MS = 30_000  # A stop does not wait for the end of a longer outage.
_STOP_CHECK_INTERVAL_S = 0.1
_REFUND_CHECK_INTERVAL_S = 2.0
# The leader holds a poll for up to one interval, and a lease lasts four from the previous poll.
_RECONNECT_MARGIN_SHARE = 0.25  # Of that interval.
_MIN_RECONNECT_MARGIN_MS = 250  # Otherwise one handshake delays a poll enough to cause the next.
_STOP_SIGNAL_DELAY_S = 0.5  # A signal to the process group can end a task's child process first.

_logger = logging.getLogger(__name__)


class NoPendingTurnError(Exception):
    """With `expects_pending_turn`, the first poll found no turn that this device could resume."""


class Contributor(Worker):
    """Takes turns until cancelled. Give `client` a `timeout_s` of `math.inf` to outlast outages.

    `on_receipt` receives each turn after its verdict and, if that is not final, again after its
    settlement. Subclasses may override the method of any effect.
    """

    data_retry_timeout_s = 30.0

    def __init__(
        self,
        client: NetworkClient,
        device: Device,
        options: WorkOptions,
        on_receipt: Callable[[Turn], None] = lambda turn: None,
    ) -> None:
        super().__init__(client, device, options)
        self.key = device.directory.load_key()
        self.core = ContributorCore()
        self.upload_progress: tuple[int, int] | None = None  # Stored and total bytes.
        self.is_too_slow = False  # For `turn_timeout_ms`, by its latest measurements.
        self.expects_pending_turn = False
        self.has_unconfirmed_start = False  # It may have compared the record with a stale replica.
        self._runner = EffectRunner(self.core, self._execute_effect)
        self._on_receipt = on_receipt
        self._max_deposit = 0
        self._trained_version: int | None = None  # The base of the last successful step.
        self._has_failed_step = False
        self._saved_hash: str | None = None  # Of the session's newest checked result.
        self._sent_segments: tuple[bytes, ...] = ()  # Of the next result.
        self._max_hold_s = math.inf

    async def run(self, turn_count: int | None = None, max_deposit: int | None = None) -> None:
        """Return after the verdicts of `turn_count` turns. Payment does not need this process.

        Without `max_deposit`, the last agreed limit applies, or at first the current deposit.
        """
        await self.check_options()
        self._max_deposit = await agree_to_deposit(self.client, self.key, max_deposit)
        self.core.remaining_turn_count, self.core.max_deposit = turn_count, self._max_deposit
        self.core.has_frozen_layers = bool((await self.client.get_genesis()).frozen_blobs)
        await self._fetch_unseen_turn_ids()
        try:
            await self._runner.run_until(lambda: self.core.remaining_turn_count == 0)
        finally:
            with contextlib.suppress(TimeoutError, NetworkUnavailableError, RequestError):
                async with asyncio.timeout(_SIGN_OFF_TIMEOUT_S):
                    await self.sign_off()

    async def prepare_stop(self) -> None:
        """Decline further turns, and return once cancelling `run` would lose no finished result."""
        core = self.core
        core.request_stop(StopMode.ORDERLY)
        self._runner.request_planning()
        if core.has_undelivered_result:
            _logger.warning(
                "Stopping once the result of the turn is delivered. "
                "Press Ctrl-C again to stop now, which discards it at no cost."
            )
        while core.has_undelivered_result and core.reply is not None:
            if self.estimate_time_ms() - core.reply.time_ms > _STOP_REPLY_TIMEOUT_MS:
                return
            await asyncio.sleep(_STOP_CHECK_INTERVAL_S)

    async def sign_off(self) -> None:
        self.core.request_stop(StopMode.IMMEDIATE)
        await self._runner.run_until(lambda: self.core.is_finished)

    def set_availability(self, is_available: bool) -> None:
        """An unavailable device keeps its ticket and finishes its turn, but gets no call."""
        self.core.is_available = is_available
        self._runner.request_planning()

    def estimate_time_ms(self) -> float:
        return self.core.estimate_time_ms(1000 * time.monotonic())

    def create_presence(self) -> Presence:
        return self.core.create_presence(self.device.device_id, self.device.allocate_sequence())

    async def send_poll(self) -> PresenceReply:
        reply, delay_s = self.core.reply, None
        if reply is not None and reply.revision is not None:  # A lease is running, or may start.
            interval_ms = reply.poll_interval_ms
            margin_ms = max(_RECONNECT_MARGIN_SHARE * interval_ms, _MIN_RECONNECT_MARGIN_MS)
            delay_s = (interval_ms + margin_ms) / 1000
        max_hold_s = self._max_hold_s if self.core.needs_heartbeats else math.inf
        return await self.client.send_presence(
            self.key,
            self.create_presence,
            reconnect_delay_s=delay_s,
            max_hold_s=max_hold_s,
            accepts_push=self.core.stop_mode
            is None,  # A stop needs the answer to its announcement.
        )

    async def prefetch_head(self) -> None:
        if (await self.client.get_genesis()).frozen_blobs:  # The practice then needs the head.
            await self.head_tracker.synchronizer.get_weights((await self.client.get_head()).version)

    async def obtain_version(self, version: int) -> None:
        if self.core.reply is not None and self.core.reply.head is not None:
            self.head_tracker.synchronizer.add_record(self.core.reply.head)
        has_session = self.has_trainer and self.trainer.has_session
        await self.head_tracker.obtain_version(version, has_session=has_session)

    async def fetch_terms(self, turn: Turn | None = None) -> TurnTerms:
        terms = await super().fetch_terms(turn)
        await asyncio.to_thread(require_shown_guarantee, self.device.directory, terms.recipe)
        return terms

    async def start_session(self, turn: Turn) -> TurnBudget:
        self._saved_hash = None
        require_retained_submission(self.device)
        await self.refresh_dataset(ignores_new_files=True)  # Indexing could outlast the turn.
        terms, head = await self.fetch_terms(turn), self.head_tracker.head
        _logger.info("Turn %d starts on weights %s.", turn.turn_id, head.weights_hash)
        budget = await self.run_computation(lambda: self.trainer.start_session(head, terms))
        if has_example_stamps((await self.client.get_genesis()).task):
            check = await self._get_example_check()
            await asyncio.to_thread(check.approve_planned_examples, self.trainer)
        return self._add_measurements(budget)

    async def run_step(self) -> None:
        version = self.trainer.base.version
        if await self._run_training(self.trainer.run_step, self._trained_version == version):
            self._trained_version = version

    async def run_partial_step(self) -> None:
        if await self._run_training(self.trainer.run_partial_step, True):
            self._trained_version = None

    async def encode_first_segment(self, byte_share: float) -> bool:
        trainer, trained = self.trainer, await self.get_trained_weights()
        return await self.run_computation(lambda: trainer.encode_first_segment(trained, byte_share))

    async def _run_training(self, function: Callable[[], None], is_optional: bool) -> bool:
        """Return False if a stop signal ended a task's child process, and earlier steps suffice."""
        if self._has_failed_step and is_optional:  # Steps continue until the stop is announced.
            await asyncio.sleep(_STOP_CHECK_INTERVAL_S)
            return False
        await self.reject_excluded_examples()
        try:
            await self.run_computation(function)
        except Exception as error:
            machine = self.core.turn_machine
            if not (is_optional and machine and machine.pacer and machine.pacer.has_enough_steps):
                raise
            if self.core.stop_mode is None:
                await asyncio.sleep(_STOP_SIGNAL_DELAY_S)
            if self.core.stop_mode is None:
                raise
            _logger.warning("Submitting without the last step, which failed: %r", error)
            self._has_failed_step = True
            return False
        return True

    async def rebase_session(self) -> None:
        head, self.upload_progress = self.head_tracker.head, None
        await self.run_computation(lambda: self.trainer.rebase_session(head))

    async def get_trained_weights(self) -> Weights:
        return await self.run_computation(self.trainer.get_trained_weights)

    async def encode_result(self, turn: Turn, byte_share: float) -> EncodedTurn:
        trained = await self.get_trained_weights()
        return await self.run_computation(
            lambda: self.trainer.encode_result(turn.turn_id, trained, byte_share)
        )

    async def check_result(self, turn: Turn, result: EncodedTurn) -> EncodedTurn:
        return await self.run_computation(lambda: self.trainer.check_result(result))

    async def upload_first_segment(self, turn: Turn) -> None:
        if (first := self.trainer.first_segment) is not None:
            manifest = self.trainer.base.weights.manifest
            segments = link_segments(manifest, turn.parent_hash, turn.turn_id, [first.content])
            await self._upload_segments(turn, segments, first.example_ids)
            self._sent_segments = segments

    async def upload_result(self, turn: Turn, result: EncodedTurn) -> None:
        sent_segments, self._sent_segments = self._sent_segments, ()  # A repetition sends all.
        segments = [item for item in result.segments if item not in sent_segments]
        await self._upload_segments(turn, segments, result.example_ids)

    async def _upload_segments(self, turn: Turn, segments: Sequence[bytes], ids: bytes) -> None:
        async def upload_segments() -> None:
            def record_progress(stored_bytes: int) -> None:
                self.upload_progress = stored_bytes, len(segment)

            if (await self.client.get_recipe(turn.recipe_revision)).epsilon is not None:
                # The replica sees the delta, whatever becomes of the turn.
                await self.run_computation(lambda: self.used_examples.add_ids(ids))
            for segment in segments:
                await upload_segment(
                    self.client,
                    self.key,
                    turn.turn_id,
                    turn.parent_version,
                    segment,
                    on_progress=record_progress,
                    awaits_storage=False,
                )

        await self.send_if_allowed(ids, upload_segments)

    async def submit_result(self, turn: Turn, result: EncodedTurn) -> None:
        example_count = len(result.example_ids) // 8
        request = SubmitTurn(
            turn.turn_id,
            turn.parent_version,
            result.parent_hash,
            result.references,
            result.weights_hash,
            round_example_count(example_count) or UNSET,
            nonce=self.device.create_nonce(),
        )
        await self.send_if_allowed(
            result.example_ids, lambda: self.client.submit_request(self.key, request)
        )
        self._remove_restore_markers()

    async def withdraw_turn(self, turn_id: int, cause: WithdrawalCause) -> None:
        await self.client.submit_request(self.key, WithdrawTurn(turn_id, cause))

    def _execute_effect(self, effect: Any) -> Awaitable[object]:
        handlers: dict[type[effects.Effect], Callable[[], Awaitable[object]]] = {
            effects.SendPoll: self._poll_until_refunded,
            effects.ReplaceDeviceId: self._replace_device_id,
            effects.UpdateUsedExamples: lambda: self.used_examples.update_from_lineage(self.client),
            effects.RequestTicket: self._request_ticket,
            effects.PrepareTraining: self._prepare_training,
            effects.ObtainVersion: lambda: self._replace_head(effect.version),
            effects.FillCache: lambda: self.cache_next_batch(
                self.head_tracker.head.weights, self.benchmark_budget.max_step_count
            ),
            effects.ReportVerdict: lambda: self._report_verdict(effect.turn_id),
            effects.ReportSettlement: lambda: self._report_settlement(effect.turn_id),
            effects.LoadResult: lambda: self._load_result(effect.turn),
            effects.StartSession: lambda: self.start_session(effect.turn),
            effects.RunStep: self.run_step,
            effects.RunPartialStep: self.run_partial_step,
            effects.EncodeFirstSegment: lambda: self.encode_first_segment(effect.byte_share),
            effects.UploadFirstSegment: lambda: self.upload_first_segment(effect.turn),
            effects.RebaseSession: self.rebase_session,
            effects.EncodeResult: lambda: self._encode_and_check(effect.turn, effect.byte_share),
            effects.SaveResult: lambda: self._save_result(effect.turn, effect.result),
            effects.UploadResult: lambda: self.upload_result(effect.turn, effect.result),
            effects.SubmitResult: lambda: self.submit_result(effect.turn, effect.result),
            effects.Withdraw: lambda: self._explain_and_withdraw(effect),
        }
        return handlers[type(effect)]()

    async def _poll_until_refunded(self) -> PresenceReply:
        """A raised deposit can need the credits that an earlier turn still locks."""
        if (
            self.core.has_frozen_layers
            and read_decision_stamps(self.device.directory) != self._review_stamps
        ):
            self.core.is_cache_filled = False  # `FillCache` then erases an excluded example.
        if self.core.reply is not None and self.core.reply.state is QueueState.WAITING:
            self.schedule_thumbnail_erasure()
        must_find_turn = self.expects_pending_turn and self.core.reply is None
        while True:
            try:
                reply = await self.send_poll()
                if must_find_turn and reply.turn is None:
                    raise NoPendingTurnError
                return reply
            except RequestError as error:
                if must_find_turn and error.code is ErrorCode.ACCOUNT_IN_USE:
                    raise NoPendingTurnError from error
                is_uncovered = error.code is ErrorCode.INSUFFICIENT_FUNDS
                if error.code is ErrorCode.DEPOSIT_NOT_AGREED:
                    parameters = await self.client.get_parameters()
                    if parameters.deposit > self._max_deposit:
                        raise
                    await agree_to_deposit(self.client, self.key, self._max_deposit)
                    continue
                if not (is_uncovered and await can_cover_deposit(self.client, self.key)):
                    raise
            await asyncio.sleep(_REFUND_CHECK_INTERVAL_S)

    async def _replace_device_id(self) -> None:
        self.device.replace_device_id()

    async def _fetch_unseen_turn_ids(self, max_turn_id: float = math.inf) -> list[int]:
        account = await self.client.get_account(self.key.public_key)
        ids = self.core.record_turn_ids(item for item in account.turn_ids if item <= max_turn_id)
        # Only another machine of the account can have submitted one.
        return [item for item in ids if (await self.client.get_turn(item)).submission is None]

    async def _require_current_record(self) -> None:
        """After a poll, every read is at least as recent as the leader's reply."""
        account = await self.client.get_account(self.key.public_key)
        await require_current_record(
            self.device,
            self.client,
            account.turn_ids,
            allows_other_machines=not self.has_unconfirmed_start,
        )

    def _remove_restore_markers(self) -> None:
        """Call this once the ledger has a submission of this directory."""
        self.has_unconfirmed_start = False
        self.device.directory.new_data_marker_path.unlink(missing_ok=True)
        self.device.directory.restore_marker_path.unlink(missing_ok=True)

    async def _request_ticket(self) -> bool:
        if turn_ids := await self._fetch_unseen_turn_ids():
            self.core.add_unreported_turns(turn_ids)
            return False
        if self.has_unconfirmed_start:  # A refusal then precedes the wait in the queue.
            await self._require_current_record()
        if self.has_trainer:  # Exhausted data then ends the run before a wait in the queue.
            await self.load_trainer()
        elif self.core.has_frozen_layers:  # Their download can outlast a call.
            await require_resources(self.client, self.device.directory)
            await fetch_frozen_blobs(self.client, self.device.directory.weights_directory)
        return await join_queue(self.client, self.key, self._max_deposit)

    async def _prepare_training(self) -> None:
        """The comparison is concurrent, so that its round trips do not delay the turn."""
        operations = [self._load_and_measure()]
        if self.core.turn is None:  # A refusal would lose an assigned turn.
            operations.append(self._require_current_record())
        await run_concurrently(operations)

    async def _load_and_measure(self) -> None:
        if not self.core.has_known_turn_ids:
            await self._fetch_unseen_turn_ids()
        # The ticket may have another machine's limit. This raises if the deposit exceeds its own.
        await agree_to_deposit(self.client, self.key, self._max_deposit)
        if self.core.turn is None:  # An assigned turn may still succeed.
            await require_resources(self.client, self.device.directory)
        await self.load_trainer()
        if self.core.has_frozen_layers:
            await self._cache_required_examples()
        terms, budget = await self.fetch_terms(), self.benchmark_budget
        # The machine may have been busy during the measurement.
        is_slow = budget.step_ms + budget.encode_ms > terms.parameters.slot_ms
        if self.core.turn is None and (is_slow or terms != self.benchmark_terms):
            await self.measure_benchmark_budget()
        if self.core.turn is None or not self.client.link.uplink.is_measured:
            byte_count = self.benchmark_budget.byte_count // 2
            await measure_uplink(self.client, self.client.leader_id or 0, byte_count)
        await self._wait_until_turn_fits()

    async def _cache_required_examples(self) -> None:
        """A repeated practice reads cached examples, so the steps that it predicts must too."""
        version = (await self.client.get_head()).version
        weights = await self.head_tracker.synchronizer.get_weights(version)
        step_count = self.benchmark_budget.required_step_count
        while self.core.turn is None and await self.cache_next_batch(weights, step_count):
            pass

    async def _wait_until_turn_fits(self) -> None:
        """The first repetition is immediate, because the first measurement includes imports."""
        for attempt_index in itertools.count():
            parameters = await self.client.get_parameters()
            self._max_hold_s = compute_late_reply_ms(parameters) / 1000
            budget = self.benchmark_budget
            if self.core.turn is not None or budget.startup_ms <= parameters.turn_timeout_ms:
                self.is_too_slow = False
                return
            if attempt_index == 1:
                _logger.warning(
                    "This machine or the disk of DATA is too slow for a turn. Of %.1f s, it needs "
                    "%.1f s to scan DATA and run the %d steps that a turn requires. It keeps its "
                    "ticket until a later measurement fits. Run `mirelay check`. If the steps "
                    "alone take too long, the operator must raise turn_timeout_ms, which "
                    "`mirelay network activate-rules` does after an upgrade.",
                    parameters.turn_timeout_ms / 1000,
                    budget.startup_ms / 1000,
                    budget.required_step_count,
                )
            if attempt_index:
                self.is_too_slow = True
                await asyncio.sleep(parameters.turn_duration_ms / 1000)
            await self.measure_benchmark_budget()

    def _add_measurements(self, budget: TurnBudget) -> TurnBudget:
        link = self.client.link
        return dataclasses.replace(
            budget,
            step_ms=self.benchmark_budget.step_ms,
            encode_ms=self.benchmark_budget.encode_ms,
            uplink_bytes_per_s=link.uplink.bytes_per_s,
        )

    async def _replace_head(self, version: int) -> str:
        await self.obtain_version(version)
        return self.head_tracker.head.weights_hash

    async def _load_result(self, turn: Turn) -> EncodedTurn | None:
        path = self.device.directory.submission_path
        result = await asyncio.to_thread(load_encoded_turn, path, turn)
        # Appended text changes an example's id, and the result has only the ids.
        if result is not None and (await self.client.get_genesis()).task.name == "chat":
            try:
                await self.send_if_allowed(result.example_ids, lambda: asyncio.sleep(0))
            except SelfCheckError:
                _logger.warning("Training turn %d again, because DATA has changed.", turn.turn_id)
                return None
        return result

    async def _encode_and_check(self, turn: Turn, byte_share: float) -> EncodedTurn:
        return await self.check_result(turn, await self.encode_result(turn, byte_share))

    async def _save_result(self, turn: Turn, result: EncodedTurn) -> None:
        def save_result() -> None:
            if self.has_trainer and self.trainer.has_session:
                self.trainer.verify_inputs()
            require_retained_submission(self.device)  # A new entry would hide a rollback.
            # Before the submission, which can be accepted while this process is stopped.
            self.used_examples.add_submission(
                turn.parent_version + 1, result.weights_hash, result.example_ids, self._saved_hash
            )
            self._saved_hash = result.weights_hash
            try:
                save_encoded_turn(self.device.directory.submission_path, turn, result)
            except OSError as error:
                _logger.warning("A restart would have to train this turn again: %s", error)

        await self.run_computation(save_result)

    async def _explain_and_withdraw(self, effect: effects.Withdraw) -> None:
        _logger.warning("Withdrawing from turn %d. %s", effect.turn.turn_id, effect.explanation)
        await self.withdraw_turn(effect.turn.turn_id, effect.cause)

    async def _report_verdict(self, turn_id: int) -> Turn:
        if self.has_trainer:
            await self.run_computation(self.trainer.discard_turn)
            await self.clear_cache()
        self.device.directory.submission_path.unlink(missing_ok=True)
        self.upload_progress = None
        # The ledger gives a voided turn its next ticket, so `_request_ticket` does not find it.
        for reported_id in (*await self._fetch_unseen_turn_ids(turn_id), turn_id):
            self._on_receipt(turn := await self.client.get_turn(reported_id))
        # A poll that shows the submission cancels `submit_result`.
        if turn.submission and self.used_examples.has_submission(turn.submission.weights_hash):
            self._remove_restore_markers()
        return turn

    async def _report_settlement(self, turn_id: int) -> Turn:
        if (turn := await self.client.get_turn(turn_id)).settlement is not None:
            self._on_receipt(turn)
        return turn
