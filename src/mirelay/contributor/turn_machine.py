"""The part of `ContributorCore` that lives while one turn is in training. It does no I/O."""

from enum import Enum, auto
from typing import Any

from mirelay.contributor import effects
from mirelay.contributor.pacing import LATE_TRAINING_SHARE, Pacer
from mirelay.contributor.running_effects import RunningEffects
from mirelay.contributor.submission import EncodedTurn, SelfCheckError
from mirelay.protocol.api import PresenceReply
from mirelay.protocol.commands import WithdrawalCause
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.records import Turn, TurnRole

# The turn is no longer in training, so there is nothing left to submit or to withdraw.
_TURN_ENDED_CODES = (ErrorCode.TURN_CLOSED, ErrorCode.STATE_CONFLICT, ErrorCode.DEADLINE_PASSED)
# The leader has changed, or its partial copy of a segment was damaged.
_UPLOAD_LOST_CODES = (ErrorCode.SEGMENT_MISSING, ErrorCode.HASH_MISMATCH)
_UPLOAD_RETRY_MS = 100
_MAX_UNFINISHED_PROGRESS = 0.99  # 1 tells the leader to admit the next member.
_MAX_TIME_ERROR_SHARE = 1 / 8  # Of the slack. A smaller error of the estimate causes no poll.
_VERSION_READERS = (effects.StartSession, effects.RebaseSession)


class StopMode(Enum):
    ORDERLY = auto()  # Deliver a result that needs no further step.
    IMMEDIATE = auto()  # Submit only a result that needs no further computation or upload.


class Phase(Enum):
    LOADING = auto()
    TRAINING = auto()
    ENCODING = auto()
    DELIVERING = auto()  # The self-check and the upload run side by side, then the submission.
    WITHDRAWING = auto()
    ENDED = auto()


class TurnMachine:
    """The ledger changes the turn's role, and this class only reacts."""

    def __init__(self, turn: Turn, running: RunningEffects) -> None:
        self.turn = turn  # As in the newest reply.
        self.phase = Phase.LOADING
        self.pacer: Pacer | None = None  # Set once the session has started.
        self.is_time_stale = False  # Until the next reply, the estimate must not end the training.
        self._running = running
        self._is_stopping = False
        self._base_version: int | None = None  # On which the session started or was last rebased.
        self._trained_version: int | None = None  # The base of the last step.
        self._step_start_ms = 0.0
        self._time_share = 0.0  # From the assignment to the submission.
        self._result: EncodedTurn | None = None
        self._checked_result: EncodedTurn | None = None
        self._uploaded_result: EncodedTurn | None = None
        self._upload_delay_ms = 0
        self._withdrawal: effects.Withdraw | None = None

    @property
    def progress(self) -> float:
        if self._result is not None:
            return 1.0
        share = self.pacer.step_count / self.pacer.budget.max_step_count if self.pacer else 0.0
        return min(max(share, self._time_share), _MAX_UNFINISHED_PROGRESS)

    @property
    def can_deliver(self) -> bool:
        """Whether a submission is outstanding, and needs no further step."""
        if self.phase is Phase.TRAINING and self.pacer is not None:
            return self._has_trained_on_head and self.pacer.has_enough_steps
        return self.phase in (Phase.LOADING, Phase.ENCODING, Phase.DELIVERING)

    @property
    def needs_only_a_request(self) -> bool:
        return self.phase is Phase.WITHDRAWING or self._can_submit

    @property
    def _can_submit(self) -> bool:
        return self.phase is Phase.DELIVERING and (
            self._result is self._checked_result is self._uploaded_result
        )

    @property
    def _has_trained_on_head(self) -> bool:
        turn = self.turn
        return turn.role is TurnRole.HOLDER and self._trained_version == turn.parent_version

    def record_reply(self, turn: Turn) -> None:
        self.turn, self.is_time_stale = turn, False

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
            self._withdraw_turn(WithdrawalCause.STOPPED, "`mirelay status` shows any fee.")

    def handle_result(self, now_ms: float, effect: effects.TurnEffect, result: Any) -> None:
        match effect:
            case _ if isinstance(result, SelfCheckError):
                self._withdraw_turn(WithdrawalCause.SELF_CHECK, str(result))
            case effects.LoadResult():
                self._result = self._checked_result = result
                self.phase = Phase.TRAINING if result is None else Phase.DELIVERING
            case effects.StartSession():
                self.pacer = Pacer(result)
            case effects.RunStep() if self.pacer:
                self.pacer.record_step(now_ms - self._step_start_ms)
                self._trained_version = self._base_version
            case effects.EncodeResult():
                self._result, self.phase = result, Phase.DELIVERING
            case effects.CheckResult():
                if result is not self._result:
                    self._running.cancel_effects(effects.UploadResult)
                self._result = self._checked_result = result
            case effects.UploadResult():
                self._uploaded_result = effect.result
            case effects.SubmitResult() | effects.Withdraw():
                self.phase = Phase.ENDED

    def handle_refusal(self, error: RequestError) -> None:
        if error.code in _UPLOAD_LOST_CODES:
            self._uploaded_result, self._upload_delay_ms = None, _UPLOAD_RETRY_MS
        elif error.code in _TURN_ENDED_CODES:
            self._running.cancel_effects(effects.TurnEffect)
            self.phase = Phase.ENDED
        else:
            raise error

    def plan_effects(
        self, now_ms: float, time_ms: float, reply: PresenceReply, usable_version: int | None
    ) -> None:
        """`time_ms` estimates ledger time. `usable_version` is held, and may be read now."""
        turn, start_effect = self.turn, self._running.start_effect
        if self.phase is Phase.TRAINING and self._is_out_of_time(reply):
            self._withdraw_turn(WithdrawalCause.OUT_OF_TIME, "Too little time is left.")
        if self.pacer is not None:
            due_ms = (
                turn.due_ms or time_ms + ((reply.position or 1) + 1) * self.pacer.budget.interval_ms
            )
            share = (time_ms - turn.assigned_ms) / max(due_ms - turn.assigned_ms, 1)
            self._time_share = max(self._time_share, share)
        match self.phase:
            case Phase.LOADING:
                start_effect(effects.LoadResult(turn))
            case Phase.TRAINING if not self._running.has_effect(effects.RunStep, *_VERSION_READERS):
                if usable_version not in (None, self._base_version):
                    self._base_version = usable_version
                    effect_type = effects.RebaseSession if self.pacer else effects.StartSession
                    start_effect(effect_type(turn))
                elif self.pacer is not None:
                    self._plan_training(self.pacer, now_ms, time_ms, reply)
            case Phase.DELIVERING if self._result is not None:
                self._plan_delivery(self._result)
            case Phase.WITHDRAWING if self._withdrawal is not None:
                start_effect(self._withdrawal)

    def _is_out_of_time(self, reply: PresenceReply) -> bool:
        """Ledger time stands still during an outage, so only a reply can show that it is late."""
        due_ms, deadline_ms = self.turn.due_ms, self.turn.deadline_ms
        if due_ms is None or deadline_ms is None:
            return False
        if self._base_version == self.turn.parent_version:
            pacer = self.pacer
            if pacer is None or not pacer.step_count or not pacer.missing_step_count:
                return False
            # One slow step says little about the next ones, so only the deadline ends the turn.
            return reply.time_ms + pacer.step_ms > deadline_ms
        return reply.time_ms > due_ms + LATE_TRAINING_SHARE * (deadline_ms - due_ms)

    def _plan_training(
        self, pacer: Pacer, now_ms: float, time_ms: float, reply: PresenceReply
    ) -> None:
        turn, running = self.turn, self._running
        if turn.due_ms is None or turn.deadline_ms is None:
            should_train = pacer.should_successor_train(reply.position or 1)
        elif self._base_version != turn.parent_version:
            should_train = pacer.should_successor_train(1)
        else:
            due_in_ms, slack_ms = turn.due_ms - time_ms, turn.deadline_ms - turn.due_ms
            # An outage may have delayed the first step on the head, or paused this machine too.
            # Other time since the reply was spent on steps, so the result loses nothing by it.
            if not self._has_trained_on_head or -due_in_ms > LATE_TRAINING_SHARE * slack_ms:
                max_error_ms = min(reply.poll_interval_ms, _MAX_TIME_ERROR_SHARE * slack_ms)
                self.is_time_stale |= time_ms - reply.time_ms > max_error_ms
            should_train = not self._has_trained_on_head or (
                not self._is_stopping and pacer.should_holder_train(due_in_ms, slack_ms)
            )
            if not should_train and not self.is_time_stale:
                self.phase = Phase.ENCODING
                byte_share = pacer.compute_byte_share(due_in_ms, slack_ms)
                running.start_effect(effects.EncodeResult(turn, byte_share))
        if should_train:
            self._step_start_ms = now_ms
            running.start_effect(effects.RunStep(turn))

    def _plan_delivery(self, result: EncodedTurn) -> None:
        turn, start_effect = self.turn, self._running.start_effect
        if self._uploaded_result is not result:
            start_effect(effects.UploadResult(turn, result, delay_ms=self._upload_delay_ms))
        if self._checked_result is not result:
            start_effect(effects.CheckResult(turn, result))
        if self._can_submit:
            start_effect(effects.SubmitResult(turn, result))

    def _withdraw_turn(self, cause: WithdrawalCause, explanation: str) -> None:
        if self.phase not in (Phase.WITHDRAWING, Phase.ENDED):
            self._running.cancel_effects(effects.TurnEffect)
            self._withdrawal = effects.Withdraw(self.turn, cause, explanation)
            self.phase = Phase.WITHDRAWING
