"""The part of `ContributorCore` that lives while one turn is in training. It does no I/O."""

from enum import Enum, auto
from typing import Any

from msgspec.structs import replace

from mirelay.contributor import effects
from mirelay.contributor.pacing import Pacer
from mirelay.contributor.running_effects import RunningEffects
from mirelay.contributor.submission import EncodedTurn, SelfCheckError
from mirelay.protocol.api import PresenceReply, SlotState
from mirelay.protocol.commands import WithdrawalCause
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.records import Turn

# The turn is no longer in training, so there is nothing left to submit or to withdraw.
_TURN_ENDED_CODES = (ErrorCode.TURN_CLOSED, ErrorCode.STATE_CONFLICT)
# The leader has changed, or its partial copy of a segment was damaged.
_UPLOAD_LOST_CODES = (ErrorCode.SEGMENT_MISSING, ErrorCode.HASH_MISMATCH)
# Another member was first. The next reply says whether the result is still usable.
_OVERTAKEN_CODES = (ErrorCode.STALE_PARENT, ErrorCode.SLOT_UNAVAILABLE)
_RETRY_DELAY_MS = 100
_MAX_UNFINISHED_PROGRESS = 0.99  # 1 asks the leader for a slot.
_STEP_EFFECTS = (effects.RunStep, effects.RunPartialStep)
_VERSION_READERS = (
    effects.StartSession,
    effects.RebaseSession,
    effects.EncodeFirstSegment,
    effects.EncodeResult,
    effects.SaveResult,
)


class StopMode(Enum):
    ORDERLY = auto()  # Deliver the result, if the turn has trained enough for one.
    IMMEDIATE = auto()  # Submit only a result that needs no further computation or upload.


class Phase(Enum):
    LOADING = auto()
    TRAINING = auto()
    ENCODING = auto()
    DELIVERING = auto()  # The result is saved beside its upload, and then submitted.
    WITHDRAWING = auto()
    ENDED = auto()


class TurnMachine:
    """Trains, and delivers a result in each slot. A new head returns it to training."""

    def __init__(self, turn: Turn, running: RunningEffects) -> None:
        self.turn = turn  # Its parent is the head of the newest reply.
        self.phase = Phase.LOADING
        self.pacer: Pacer | None = None  # Set once the session has started.
        self.slot = SlotState.NONE
        self._running = running
        self._is_stopping = False
        self._is_trained = False
        self._is_ready = False  # It is trained, and has computed all that can precede a slot.
        self._is_split = False  # Its partial step has run.
        self._has_first_segment = False
        self._first_upload_version: int | None = None  # On which that segment's upload started.
        self._base_version: int | None = None  # On which the session started or was last rebased.
        self._trained_version: int | None = None  # The base of the last step.
        self._step_start_ms = self._slot_start_ms = 0.0
        self._time_share = 0.0  # Of the turn's duration.
        self._result: EncodedTurn | None = None
        self._saved_result: EncodedTurn | None = None
        self._uploaded_result: EncodedTurn | None = None
        self._retry_ms = 0.0  # The earliest time of the next upload or submission.
        self._withdrawal: effects.Withdraw | None = None

    @property
    def progress(self) -> float:
        if self._is_ready or self._result is not None:
            return 1.0
        share = self.pacer.step_count / self.pacer.budget.max_step_count if self.pacer else 0.0
        return min(max(share, self._time_share), _MAX_UNFINISHED_PROGRESS)

    @property
    def result_parent_hash(self) -> str | None:
        return None if self._result is None else self._result.parent_hash

    @property
    def can_deliver(self) -> bool:
        """Whether a submission is outstanding, and needs at most a step on its parent."""
        if self.phase is Phase.TRAINING and self.pacer is not None:
            return self._is_trained or self.pacer.has_enough_steps
        return self.phase in (Phase.LOADING, Phase.ENCODING, Phase.DELIVERING)

    @property
    def needs_only_a_request(self) -> bool:
        return self.phase is Phase.WITHDRAWING or self._can_submit

    @property
    def _can_submit(self) -> bool:
        return (
            self.phase is Phase.DELIVERING
            and self.slot is SlotState.SUBMIT
            and self._result is self._saved_result is self._uploaded_result
        )

    def record_reply(self, now_ms: float, reply: PresenceReply) -> None:
        turn = replace(self.turn, parent_version=reply.head_version, parent_hash=reply.head_hash)
        has_new_head = turn != self.turn
        if has_new_head or self.slot is SlotState.NONE:
            self._slot_start_ms = now_ms
        self.turn, self.slot = turn, reply.slot
        if has_new_head:
            self._running.cancel_effects(
                effects.LoadResult,
                effects.UploadFirstSegment,
                effects.UploadResult,
                effects.SubmitResult,
            )
            self._result = self._saved_result = self._uploaded_result = None
            if self.phase in (Phase.ENCODING, Phase.DELIVERING):
                self.phase = Phase.TRAINING

    def can_replace_version(self, held_version: int | None) -> bool:
        """Only two versions exist at a time: the held one, and the base of the session."""
        return (
            self.phase is Phase.TRAINING
            and self._base_version in (None, held_version)
            and not self._running.has_effect(*_VERSION_READERS)
        )

    def request_stop(self, mode: StopMode) -> None:
        self._is_stopping = True
        if not (self.can_deliver if mode is StopMode.ORDERLY else self._can_submit):
            self._withdraw_turn(WithdrawalCause.STOPPED, "That costs nothing.")

    def handle_result(self, now_ms: float, effect: effects.TurnEffect, result: Any) -> None:
        match effect:
            case _ if isinstance(result, SelfCheckError):
                self._withdraw_turn(WithdrawalCause.SELF_CHECK, str(result))
            case effects.LoadResult():
                self._result = self._saved_result = result
                self.phase = Phase.TRAINING if result is None else Phase.DELIVERING
            case effects.StartSession():
                self.pacer = Pacer(result)
            case effects.RunStep() if self.pacer:
                self.pacer.record_step(now_ms - self._step_start_ms)
                self._trained_version = self._base_version
            case effects.RunPartialStep():
                self._is_split, self._trained_version = True, None
            case effects.EncodeFirstSegment():
                self._is_ready, self._has_first_segment = True, result
            case effects.EncodeResult() if self.phase is Phase.ENCODING:
                self._result, self.phase = result, Phase.DELIVERING
            case effects.SaveResult():
                self._saved_result = effect.result
            case effects.UploadResult():
                self._uploaded_result = effect.result
            case effects.SubmitResult() | effects.Withdraw():
                self.phase = Phase.ENDED

    def handle_refusal(self, now_ms: float, error: RequestError) -> None:
        self._retry_ms = now_ms + _RETRY_DELAY_MS
        if error.code in _UPLOAD_LOST_CODES:
            self._uploaded_result = None
        elif error.code in _TURN_ENDED_CODES:
            self._running.cancel_effects(effects.TurnEffect)
            self.phase = Phase.ENDED
        elif error.code not in _OVERTAKEN_CODES:
            raise error

    def plan_effects(self, now_ms: float, time_ms: float, usable_version: int | None) -> None:
        """`time_ms` estimates ledger time. `usable_version` is held, and may be read now."""
        turn, start_effect = self.turn, self._running.start_effect
        if self.pacer is not None:
            elapsed_ms = time_ms - turn.assigned_ms
            self._time_share = max(self._time_share, elapsed_ms / self.pacer.budget.duration_ms)
            self._is_trained |= self.pacer.is_trained(elapsed_ms)
            self._is_trained |= self._is_stopping and self.can_deliver
            can_split = self.pacer.budget.can_split_step and self.pacer.step_count > 0
            self._is_ready |= self._is_trained and (self._is_stopping or not can_split)
        if self.phase in (Phase.TRAINING, Phase.ENCODING):
            self._plan_first_upload()
        match self.phase:
            case Phase.LOADING:
                start_effect(effects.LoadResult(turn))
            case Phase.TRAINING if not self._running.has_effect(*_STEP_EFFECTS, *_VERSION_READERS):
                if usable_version not in (None, self._base_version):
                    self._base_version = usable_version
                    effect_type = effects.RebaseSession if self.pacer else effects.StartSession
                    start_effect(effect_type(turn))
                elif self.pacer is not None:
                    self._plan_training(self.pacer, now_ms)
            case Phase.DELIVERING if self._result is not None:
                self._plan_delivery(self._result, max(self._retry_ms - now_ms, 0))
            case Phase.WITHDRAWING if self._withdrawal is not None:
                start_effect(self._withdrawal)

    def _plan_first_upload(self) -> None:
        """It needs only the head's hash, so it hides the download and the last step."""
        is_due = self._has_first_segment and self.slot is SlotState.SUBMIT
        if is_due and self._first_upload_version != self.turn.parent_version:
            self._first_upload_version = self.turn.parent_version
            self._running.start_effect(effects.UploadFirstSegment(self.turn))

    def _plan_training(self, pacer: Pacer, now_ms: float) -> None:
        head_version, start_effect = self.turn.parent_version, self._running.start_effect
        should_train = not self._is_trained
        if should_train:
            pass
        elif not (self._is_ready or self._is_split):
            start_effect(effects.RunPartialStep(self.turn))
        elif not self._is_ready:
            byte_share = pacer.compute_byte_share(-pacer.budget.encode_ms)  # The upload hides it.
            start_effect(effects.EncodeFirstSegment(self.turn, byte_share))
        elif self.slot is SlotState.NONE:
            is_complete = self._is_stopping or self._is_split
            should_train = pacer.should_train_while_ready and not is_complete
        elif self._base_version == head_version:
            should_train = (
                self._trained_version != head_version
                or pacer.step_count < pacer.budget.required_step_count
                or (pacer.remaining_step_count == 1 and not (self._is_stopping or self._is_split))
            )
            if not should_train:
                self.phase = Phase.ENCODING
                byte_share = pacer.compute_byte_share(now_ms - self._slot_start_ms)
                start_effect(effects.EncodeResult(self.turn, byte_share))
        if should_train:
            self._step_start_ms = now_ms
            start_effect(effects.RunStep(self.turn))

    def _plan_delivery(self, result: EncodedTurn, delay_ms: float) -> None:
        turn, start_effect = self.turn, self._running.start_effect
        # An early upload would often be overtaken, and two of them reveal the step between them.
        is_due = self.slot is SlotState.SUBMIT and self._uploaded_result is not result
        if is_due and not self._running.has_effect(effects.UploadFirstSegment):
            start_effect(effects.UploadResult(turn, result, delay_ms=delay_ms))
        if self._saved_result is not result:
            start_effect(effects.SaveResult(turn, result))
        if self._can_submit:
            start_effect(effects.SubmitResult(turn, result, delay_ms=delay_ms))

    def _withdraw_turn(self, cause: WithdrawalCause, explanation: str) -> None:
        if self.phase not in (Phase.WITHDRAWING, Phase.ENDED):
            self._running.cancel_effects(effects.TurnEffect)
            self._withdrawal = effects.Withdraw(self.turn, cause, explanation)
            self.phase = Phase.WITHDRAWING
