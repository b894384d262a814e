"""Every decision of a contributor, as a state machine without I/O, threads or a clock.

A host reports the outcome of each effect, calls `plan_effects`, and makes exactly the returned
effects run. `now_ms` is any monotonic clock. Only the ledger decides which turn the account holds,
and `turn_id` fences every request, so no restart or second process can lock a second deposit.
"""

import logging
from collections.abc import Iterable
from typing import Any, NamedTuple

from mirelay.contributor import effects
from mirelay.contributor.effects import Effect
from mirelay.contributor.running_effects import RunningEffects
from mirelay.contributor.turn_machine import Phase, StopMode, TurnMachine
from mirelay.protocol.api import DRAW_SIZE, Presence, PresenceReply, QueueState, SlotState
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.network import CLIENT_VERSION
from mirelay.protocol.records import Outcome, Turn, TurnState

_MAX_STALE_COUNT = 3
_REFUSAL_RETRY_MS = 500

_logger = logging.getLogger(__name__)


class _Announcement(NamedTuple):
    """The facts whose change the leader must learn at once, and not at the next heartbeat."""

    ready_hash: str | None
    is_trained: bool
    is_available: bool
    is_stopping: bool


class ContributorCore:
    def __init__(self) -> None:
        self.remaining_turn_count: int | None = None  # It stops after this many verdicts.
        self.max_deposit: int | None = None
        self.reply: PresenceReply | None = None
        self.turn_machine: TurnMachine | None = None
        self.is_available = True
        self.has_frozen_layers = False  # It then prepares before its call, to compute them.
        self.stop_mode: StopMode | None = None
        self._running = RunningEffects()
        self._reply_ms = 0.0
        self._poll_ms = 0.0  # When the running poll started, or the next one is due.
        self._seen_revision: str | None = None
        self._stale_count = 0
        self._is_account_in_use = False
        self._refusal_ms = 0.0  # When a poll last found the account in use.
        self._announcement = self._get_announcement()  # Of the running poll.
        self._is_stop_announced = False
        self._held_version: int | None = None
        self._held_hash: str | None = None
        self._is_usage_current = False
        self._is_prepared = False
        self.is_cache_filled = False
        self._has_been_ready = False
        self._unreported_ids: list[int] = []  # Of turns that have their verdict.
        self._known_turn_ids: set[int] | None = None  # None if any may be another process's.
        self._release_times_ms: dict[int, int] = {}  # Of open turns, by turn id.
        self._idle_reply: PresenceReply | None = None  # It has caused a `RequestTicket`.

    @property
    def turn(self) -> Turn | None:
        return None if self.reply is None else self.reply.turn

    @property
    def accepts_calls(self) -> bool:
        return self.is_available and self.stop_mode is None

    @property
    def needs_heartbeats(self) -> bool:
        """Whether the device has a turn, or has announced weights and can get one at any time."""
        return self.turn is not None or self._get_ready_hash() is not None

    @property
    def has_undelivered_result(self) -> bool:
        return self.turn_machine is not None and self.turn_machine.can_deliver

    @property
    def is_finished(self) -> bool:
        """Whether the process can exit without letting a turn expire."""
        if self.stop_mode is None:
            return False
        if self.reply is None or self._is_account_in_use:  # Any turn belongs to another device.
            return True
        if not self._is_stop_announced or self._is_called:  # An assignment may be uncommitted.
            return False
        return self.turn_machine is None or self.turn_machine.phase is Phase.ENDED

    @property
    def _is_called(self) -> bool:
        return self.reply is not None and self.reply.state is QueueState.CALLED

    @property
    def _can_follow_head(self) -> bool:
        """Frozen layers can take minutes, which would use up a turn, and many downloads."""
        return self._is_called and (self.is_cache_filled or not self.has_frozen_layers)

    @property
    def _should_fill_cache(self) -> bool:
        """Whether it can be called. An earlier start would keep torch in memory for days."""
        reply = self.reply
        if reply is None or not self.has_frozen_layers or self._is_account_in_use:
            return False
        is_senior = reply.position is not None and reply.position < DRAW_SIZE
        is_near = self._is_called or (reply.state is QueueState.WAITING and is_senior)
        return is_near and self.accepts_calls

    def estimate_time_ms(self, now_ms: float) -> float:
        """Estimate ledger time. It is too high during an outage, when ledger time stands still."""
        return (self.reply.time_ms if self.reply else 0) + now_ms - self._reply_ms

    def has_refusal_since(self, start_ms: float) -> bool:
        """Return whether the newest answer is after `start_ms`, and found the account in use."""
        return self._is_account_in_use and self._refusal_ms > start_ms

    def create_presence(self, device_id: str, sequence: int) -> Presence:
        turn, machine = self.turn, self.turn_machine
        return Presence(
            device_id,
            sequence,
            weights_hash=self._get_ready_hash()
            if machine is None
            else machine.result_parent_hash or self._held_hash,
            turn_id=None if turn is None else turn.turn_id,
            progress=float(turn is not None) if machine is None else machine.progress,
            seen_revision=self._seen_revision,
            client_version=CLIENT_VERSION,
            is_available=self.accepts_calls or turn is not None,
            max_deposit=self.max_deposit,
        )

    def request_stop(self, mode: StopMode) -> None:
        """Decline further turns, and end the current one."""
        self.stop_mode = mode
        if mode is StopMode.IMMEDIATE:
            self._running.cancel_effects(Effect)

    @property
    def has_known_turn_ids(self) -> bool:
        return self._known_turn_ids is not None

    def record_turn_ids(self, turn_ids: Iterable[int]) -> list[int]:
        """Return those that no reply showed. A turn can start and end between two replies."""
        if self._known_turn_ids is None:
            self._known_turn_ids = set(turn_ids)
            return []
        unseen_ids = sorted(set(turn_ids) - self._known_turn_ids)
        self._known_turn_ids.update(unseen_ids)
        return unseen_ids if self._has_been_ready else []

    def add_unreported_turns(self, turn_ids: Iterable[int]) -> None:
        self._unreported_ids += turn_ids

    def handle_result(self, now_ms: float, effect: Effect, result: Any) -> None:
        if not self._running.finish_effect(effect):
            return
        match effect:
            case effects.SendPoll():
                self._handle_reply(now_ms, result)
            case effects.UpdateUsedExamples():
                self._is_usage_current = True
            case effects.RequestTicket():
                self._idle_reply = self.reply
                if result:
                    self._restart_poll(now_ms)
            case effects.PrepareTraining():
                self._is_prepared, self.is_cache_filled = True, False
            case effects.FillCache():
                self.is_cache_filled = not result
            case effects.ObtainVersion():
                self._held_version, self._held_hash = effect.version, result
                machine = self.turn_machine
                if machine and machine.progress == 1 and machine.slot is SlotState.NONE:
                    self._restart_poll(now_ms)  # Only a member with recent weights gets a slot.
            case effects.ReportVerdict():
                self._record_verdict(result)
            case effects.ReportSettlement():
                self._record_settlement(now_ms, result)
            case effects.TurnEffect() if self.turn_machine is not None:
                self.turn_machine.handle_result(now_ms, effect, result)

    def handle_refusal(self, now_ms: float, effect: Effect, error: RequestError) -> None:
        """Raise `error` unless the contributor can continue after it."""
        if not self._running.finish_effect(effect):
            return
        if isinstance(effect, effects.TurnEffect) and self.turn_machine is not None:
            self.turn_machine.handle_refusal(now_ms, error)
        elif error.code in (ErrorCode.ACCOUNT_IN_USE, ErrorCode.STALE_SEQUENCE):
            self._handle_second_device(now_ms, error)
        else:
            raise error

    def plan_effects(self, now_ms: float) -> list[Effect]:
        """Return the effects that are to run, in the order in which they are to start."""
        if (reply := self.reply) is not None:
            if (machine := self.turn_machine) is not None:
                if self._is_stop_announced and self.stop_mode is not None:
                    machine.request_stop(self.stop_mode)
                is_usable = self._is_prepared and not self._running.has_effect(
                    effects.ObtainVersion
                )
                usable_version = self._held_version if is_usable else None
                # An effect whose error has caused the stop would fail before the withdrawal.
                if self.stop_mode is not StopMode.IMMEDIATE or machine.needs_only_a_request:
                    # Ledger time stops in an outage, which must not shorten the training.
                    time_ms = reply.time_ms + min(now_ms - self._reply_ms, reply.poll_interval_ms)
                    machine.plan_effects(now_ms, time_ms, usable_version)
            if self.stop_mode is None or (machine and self.stop_mode is StopMode.ORDERLY):
                self._plan_download(reply)
            if self.stop_mode is None:
                self._plan_bookkeeping(reply)
        self._plan_poll(now_ms)  # Last, so that an upload or a download gets the idle connection.
        return self._running.list_effects()

    def _handle_reply(self, now_ms: float, reply: PresenceReply) -> None:
        previous, turn = self.turn, reply.turn
        if self._is_called and reply.state is QueueState.WAITING:
            self._is_prepared = False  # The next call measures the link again.
        was_waiting = self.reply is not None and self.reply.state is QueueState.WAITING
        if self.has_frozen_layers and was_waiting and reply.state is QueueState.CALLED:
            self._is_prepared = False  # The data may have changed since an early preparation.
        if self.reply and self.reply.terms_revision != reply.terms_revision and turn is None:
            self._running.cancel_effects(effects.PrepareTraining)
            self._is_prepared = False  # The device may not meet the new terms.
        self.reply, self._reply_ms, self._seen_revision = reply, now_ms, reply.revision
        self._stale_count, self._is_account_in_use = 0, False
        self._is_stop_announced = self._announcement.is_stopping
        if reply.revision is None:  # Otherwise the leader holds the next poll.
            self._poll_ms += reply.poll_interval_ms
        if turn is not None and self._known_turn_ids is not None:
            self._known_turn_ids.add(turn.turn_id)
        has_ended = previous is not None and (turn is None or turn.turn_id != previous.turn_id)
        if previous is not None and has_ended:
            self._unreported_ids.append(previous.turn_id)
            self._invalidate_usage()
        is_training = turn is not None and turn.state is TurnState.TRAINING
        if has_ended or not is_training:
            self._running.cancel_effects(effects.TurnEffect)
            self.turn_machine = None
        if turn is not None and is_training:
            self.turn_machine = self.turn_machine or TurnMachine(turn, self._running)
            self.turn_machine.record_reply(now_ms, reply)

    def _handle_second_device(self, now_ms: float, error: RequestError) -> None:
        self._poll_ms = now_ms + _REFUSAL_RETRY_MS
        if error.code is ErrorCode.ACCOUNT_IN_USE:
            if not self._is_account_in_use:
                _logger.warning("%s This device waits until that one stops.", error.body.message)
            self._is_account_in_use, self._known_turn_ids = True, None
            self._refusal_ms = now_ms
            return
        self._stale_count += 1
        if self._stale_count >= _MAX_STALE_COUNT:
            _logger.warning("The state directory is a copy, so it takes a new device id.")
            self._running.start_effect(effects.ReplaceDeviceId())
            self._stale_count = 0

    def _record_verdict(self, turn: Turn) -> None:
        self._unreported_ids.remove(turn.turn_id)
        if turn.settlement is None:  # Accepted or deferred.
            self._release_times_ms[turn.turn_id] = turn.release_ms or 0
        if self.remaining_turn_count is not None:
            self.remaining_turn_count -= 1
            if self.remaining_turn_count == 0:
                self.request_stop(StopMode.ORDERLY)

    def _record_settlement(self, now_ms: float, turn: Turn) -> None:
        if turn.settlement is None:  # Read it again after the next reply.
            self._release_times_ms[turn.turn_id] = int(self.estimate_time_ms(now_ms)) + 1
            return
        del self._release_times_ms[turn.turn_id]
        if turn.settlement.outcome is not Outcome.PAID and self.turn is None:
            self._invalidate_usage()

    def _invalidate_usage(self) -> None:
        self._running.cancel_effects(effects.UpdateUsedExamples, effects.PrepareTraining)
        self._is_usage_current = self._is_prepared = False

    def _plan_download(self, reply: PresenceReply) -> None:
        if (machine := self.turn_machine) is not None:
            is_permitted = machine.can_replace_version(self._held_version)
        else:
            is_permitted = (self._can_follow_head and self.is_available) or (
                self._should_fill_cache and self._held_version is None
            )
        # The practice steps of the preparation leave no memory for the head.
        if is_permitted and self._is_prepared and self._held_version != reply.head_version:
            self._running.start_effect(effects.ObtainVersion(reply.head_version))

    def _plan_bookkeeping(self, reply: PresenceReply) -> None:
        start_effect, machine = self._running.start_effect, self.turn_machine
        if self._unreported_ids:
            start_effect(effects.ReportVerdict(self._unreported_ids[0]))
        elif not self._is_usage_current:
            start_effect(effects.UpdateUsedExamples())
        elif reply.state is QueueState.IDLE and reply is not self._idle_reply:
            start_effect(effects.RequestTicket())
        elif not self._is_prepared and (
            (self._is_called and not self._is_account_in_use)
            or (machine is not None and machine.phase is Phase.TRAINING)
            or self._should_fill_cache
        ):
            start_effect(effects.PrepareTraining())
        elif self._should_fill_cache and not (
            self.is_cache_filled or self._running.has_effect(effects.ObtainVersion)
        ):
            start_effect(effects.FillCache())
        for turn_id, release_ms in self._release_times_ms.items():
            if reply.time_ms >= release_ms:
                start_effect(effects.ReportSettlement(turn_id))

    def _plan_poll(self, now_ms: float) -> None:
        announcement = self._get_announcement()
        if announcement != self._announcement:
            self._announcement = announcement
            self._has_been_ready |= announcement.ready_hash is not None
            self._restart_poll(now_ms)
        if not self._running.has_effect(effects.SendPoll):
            self._poll_ms = max(self._poll_ms, now_ms)
            self._running.start_effect(effects.SendPoll(delay_ms=self._poll_ms - now_ms))

    def _restart_poll(self, now_ms: float) -> None:
        """Make the next poll start now, and its reply immediate."""
        self._running.cancel_effects(effects.SendPoll)
        self._poll_ms, self._seen_revision = now_ms, None

    def _get_ready_hash(self) -> str | None:
        """A device announces weights only if it can complete a turn, since that locks a deposit."""
        is_ready = self._can_follow_head and self._is_prepared and self.accepts_calls
        return self._held_hash if is_ready else None

    def _get_announcement(self) -> _Announcement:
        return _Announcement(
            ready_hash=self._get_ready_hash(),
            is_trained=self.turn_machine is not None and self.turn_machine.progress == 1,
            is_available=self.is_available,
            is_stopping=self.stop_mode is not None,
        )
