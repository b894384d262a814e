"""Distribution of jobs over the validators (journal/validator-scaling.md).

Gates stay on one validator near the leader, which has the next parent. The others audit.
Consecutive audits share a secret gradient, so each block of versions goes to one validator.
"""

import math
from collections import Counter
from collections.abc import Collection
from dataclasses import dataclass, field

from mirelay.ledger.rules.administration import (
    FAILING_AUDIT_TIMEOUT_MS,
    find_overdue_turns,
    find_reverted_unaudited_turns,
)
from mirelay.ledger.rules.confirmations import can_confirm
from mirelay.ledger.rules.evaluations import find_unevaluated_turn
from mirelay.ledger.rules.steering import find_unsteered_turn
from mirelay.ledger.rules.undoing import find_due_undo
from mirelay.ledger.state import LedgerState
from mirelay.protocol.api import MAX_WAIT_MS, Job, JobKind
from mirelay.protocol.commands import VoidTurn
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.records import Challenge, Turn, TurnState, UnconfirmedFinding, Undo
from mirelay.scheduling.job_durations import JobDurations, measure_version_gap_ms

# The chain waits for a gate, so any validator may take one that stays unclaimed for this long.
GATE_RESERVATION_MS = 250

_VALIDATOR_TIMEOUT_MS = 2 * MAX_WAIT_MS
# Validators renew a claim every second. Another one repeats a gate that has no renewal for so long.
_GATE_RENEWAL_TIMEOUT_MS = 1500
# A second validator also runs a gate that exceeds the median by this factor and by this margin.
_LATE_GATE_FACTOR, _LATE_GATE_MARGIN_MS = 2, 250
# Gates leave a validator that needs this share of a version's time, and this multiple of another.
_SLOW_GATE_SHARE, _SLOW_GATE_FACTOR = 1 / 3, 2
_MIN_UNDO_PAUSE_MS = 2000  # Added to twice the duration of the undo's previous job.
_NEAR_MARGIN_MS = 30  # A gate's move to a validator must save more of the round trip than this.
_AUDIT_BLOCK_SIZE = 8  # The versions that one secret gradient serves.
_SEARCHED_VERSION_COUNT = 64
_MAX_CLAIM_COUNT = 3
_MAX_CHALLENGE_RUNNER_COUNT = 2  # Each further validator would be unavailable for audits.
_MAX_VOIDED_TURN_COUNT = 16  # In one entry.
# In turn durations. The reference turns of a challenge take up to 8 at the calibrated speed.
_TRAINING_TIMEOUT_TURN_COUNT = 32
_ALL_KINDS = tuple(JobKind)
_CHALLENGE_KINDS = JobKind.CHALLENGE, JobKind.CONFIRMATION


@dataclass(slots=True)
class _JobState:
    job: Job
    created_ms: int
    changed_ms: int  # When the job was created, taken or released.
    validator_index: int | None = None
    earlier_indexes: set[int] = field(default_factory=set)  # Validators that have taken it.
    claim_counts: Counter[int] = field(default_factory=Counter)  # By validator index.
    # By validator index. One that has lost its claim still runs the job, and keeps renewing it.
    renewal_times_ms: dict[int, int] = field(default_factory=dict)
    start_times_ms: dict[int, int] = field(default_factory=dict)  # Likewise.


@dataclass(slots=True)
class _UndoPause:
    """Submissions wait while a validator repeats its undo on the head (journal/undo.md)."""

    undo: Undo
    validator_index: int
    duration_ms: int
    start_ms: int


class JobTable:
    """A job may run twice, for example after a leader change. The ledger takes one verdict."""

    def __init__(self, state: LedgerState) -> None:
        self._state = state
        # Its submission is proposed, and may be uncommitted. The gate runs beside that commit.
        self.proposed_turn: Turn | None = None
        self._job_states: dict[str, _JobState] = {}
        self.round_trips_ms: dict[int, int] = {}  # As the validators report them, by index.
        self._last_poll_ms: dict[int, int] = {}
        self._last_gate_poll_ms: dict[int, int] = {}
        self._start_ms = self._last_contact_ms = state.time_ms
        self._durations = {JobKind.GATE: JobDurations(), JobKind.AUDIT: JobDurations()}
        self._undo_pause: _UndoPause | None = None

    def is_undo_exclusive(self, time_ms: int) -> bool:
        pause = self._undo_pause
        if pause is None or pause.undo != self._state.next_undo:
            return False
        return time_ms - pause.start_ms < pause.duration_ms

    def record_undo_report(self, validator_index: int, time_ms: int) -> None:
        """If a version has overtaken the report, the validator now needs only the new head."""
        if (undo := self._state.next_undo) is None:
            return
        start_ms = min(
            (
                item.start_times_ms.get(validator_index, time_ms)
                for item in self._job_states.values()
                if item.job.kind is JobKind.UNDO
            ),
            default=time_ms,
        )
        duration_ms = _MIN_UNDO_PAUSE_MS + 2 * (time_ms - start_ms)
        self._undo_pause = _UndoPause(undo, validator_index, duration_ms, time_ms)

    def list_online_validators(self, time_ms: int) -> set[int]:
        return {
            index
            for index, last_poll_ms in self._last_poll_ms.items()
            if time_ms - last_poll_ms < _VALIDATOR_TIMEOUT_MS
        }

    def record_contact(self, time_ms: int) -> None:
        """A validator runs, although it may replay the chain or wait for a dataset."""
        self._last_contact_ms = time_ms

    def find_unattended_turns(self, time_ms: int) -> list[VoidTurn]:
        """Return the overdue turns of a closed network, once all validators have stopped."""
        state = self._state
        timeout_ms = max(state.parameters.gate_timeout_ms, _VALIDATOR_TIMEOUT_MS)
        if time_ms - self._last_contact_ms < timeout_ms:
            return []
        return find_overdue_turns(state, time_ms)[:_MAX_VOIDED_TURN_COUNT]

    def find_unauditable_turns(self, time_ms: int) -> list[VoidTurn]:
        """Return the reverted turns whose audit has long failed on every online validator."""
        indexes = self.list_online_validators(time_ms)
        if not indexes or self._state.closure is not None:
            return []
        return [
            command
            for command in find_reverted_unaudited_turns(self._state, time_ms)
            if (item := self._job_states.get(f"{JobKind.AUDIT}-{command.turn_id}"))
            if time_ms - item.created_ms >= FAILING_AUDIT_TIMEOUT_MS
            if all(item.claim_counts[index] > _MAX_CLAIM_COUNT for index in indexes)
        ][:_MAX_VOIDED_TURN_COUNT]

    def list_failing_job_ids(self, validator_index: int) -> list[str]:
        """Return the open jobs that the validator took repeatedly without a verdict."""
        return [
            job_id
            for job_id, item in self._job_states.items()
            if item.claim_counts[validator_index] > _MAX_CLAIM_COUNT
        ]

    def require_current_secret(self, validator_index: int, secret_data_hash: str) -> None:
        """Refuse a validator with another dataset, and stop counting it as online."""
        if secret_data_hash != self._state.secret_data_hash:
            self._last_poll_ms.pop(validator_index, None)
            raise RequestError(
                ErrorCode.SECRET_OUTDATED,
                f"Validator {validator_index} has the secret dataset {secret_data_hash}, and the "
                f"ledger commits to {self._state.secret_data_hash}.",
            )

    def record_poll(
        self,
        validator_index: int,
        job_id: str | None,
        time_ms: int,
        kinds: Collection[JobKind] = _ALL_KINDS,
    ) -> Job | None:
        """Renew the claim on `job_id` and return that job. Release other claims of `kinds`."""
        self._last_poll_ms[validator_index] = self._last_contact_ms = time_ms
        if JobKind.GATE in kinds:
            self._last_gate_poll_ms[validator_index] = time_ms
        self._update_job_states(time_ms)
        for job_state in self._job_states.values():
            is_dropped = job_state.job.kind in kinds and job_state.job.job_id != job_id
            if is_dropped:
                job_state.renewal_times_ms.pop(validator_index, None)
                job_state.start_times_ms.pop(validator_index, None)
            if is_dropped and job_state.validator_index == validator_index:
                _release_job(job_state, time_ms)
        claimed = self._job_states.get(job_id or "")
        if claimed is None:
            return None
        claimed.renewal_times_ms[validator_index] = time_ms
        # After a leader change, a validator keeps the job that it is working on.
        if claimed.validator_index is None and validator_index not in claimed.earlier_indexes:
            _claim_job(claimed, validator_index, time_ms)
        return claimed.job if claimed.validator_index == validator_index else None

    def take_job(
        self, validator_index: int, time_ms: int, kinds: Collection[JobKind] = _ALL_KINDS
    ) -> Job | None:
        """Return the highest-priority free job of `kinds` that is not left to another validator."""
        self._update_job_states(time_ms)
        for job_state in sorted(
            self._job_states.values(),
            key=lambda item: _compute_queue_time_ms(item, validator_index, time_ms),
        ):
            is_free = job_state.validator_index is None and job_state.job.kind in kinds
            if is_free and self._can_take_job(job_state, validator_index, time_ms):
                _claim_job(job_state, validator_index, time_ms)
                return job_state.job
        return None

    def _can_take_job(self, job_state: _JobState, validator_index: int, time_ms: int) -> bool:
        state, job = self._state, job_state.job
        runner_count = sum(
            time_ms - item < _VALIDATOR_TIMEOUT_MS for item in job_state.renewal_times_ms.values()
        )
        if job.kind in _CHALLENGE_KINDS and runner_count >= _MAX_CHALLENGE_RUNNER_COUNT:
            return False
        if job.kind is JobKind.UNDO and self._undo_pause and self.is_undo_exclusive(time_ms):
            return validator_index == self._undo_pause.validator_index and not self._has_gate
        indexes = self.list_online_validators(time_ms) | {validator_index}
        if suspicion := _get_unconfirmed_finding(job):
            indexes = {item for item in indexes if can_confirm(state, job.turn, suspicion, item)}
        reservation_ms = state.get_terms(job.turn).gate_timeout_ms // 2
        if job.kind is JobKind.GATE:
            reservation_ms = GATE_RESERVATION_MS
        if time_ms - job_state.changed_ms >= reservation_ms:
            return validator_index in indexes
        if job.kind is JobKind.UNDO:  # Otherwise one that fails quickly would always take it again.
            counts = job_state.claim_counts
            return counts[validator_index] == min(counts[index] for index in indexes)
        gate_indexes, auditors = self._find_recent_validators()
        audit_indexes = {auditors[max(auditors)]} if auditors else set()
        if job.kind is JobKind.AUDIT and time_ms - self._start_ms < _VALIDATOR_TIMEOUT_MS:
            indexes |= audit_indexes  # It may not have found this leader yet.
        indexes = indexes - job_state.earlier_indexes or indexes
        if job.kind is JobKind.GATE:  # The latest auditor has a recent gradient too.
            indexes -= self._find_slow_gate_validators(indexes, time_ms)
            indexes -= self._find_far_validators(indexes, time_ms)
            return validator_index in (indexes & gate_indexes or indexes & audit_indexes or indexes)
        limit_ms = max(state.parameters.interval_ms, _VALIDATOR_TIMEOUT_MS)
        indexes -= self._durations[JobKind.GATE].find_slow_validators(
            indexes, time_ms, limit_ms, tries_unmeasured=False
        )
        if job.kind is not JobKind.AUDIT:
            indexes = indexes - audit_indexes or indexes
            return validator_index in (indexes - gate_indexes or indexes)
        # At the limit the chain has stopped, so a slow audit or a second gradient delays nothing.
        if not (is_full := len(state.unaudited_turns) >= state.parameters.max_audit_backlog):
            indexes -= self._durations[JobKind.AUDIT].find_slow_validators(
                indexes, time_ms, limit_ms, tries_unmeasured=True
            )
        if (owner_index := auditors.get(_get_audit_block(job.turn))) in indexes:
            return validator_index in (indexes if is_full else {owner_index})
        if 2 * len(state.unaudited_turns) <= state.parameters.max_audit_backlog:
            indexes = indexes - gate_indexes or indexes
        busy_indexes = {auditors.get(_get_audit_block(turn)) for turn in state.unaudited_turns}
        return validator_index in (indexes & audit_indexes - busy_indexes or indexes)

    @property
    def _has_gate(self) -> bool:
        return any(item.job.kind is JobKind.GATE for item in self._job_states.values())

    def _find_slow_gate_validators(self, indexes: set[int], time_ms: int) -> set[int]:
        gap_ms = measure_version_gap_ms(self._state)
        limit_ms = max(self._state.parameters.interval_ms, _VALIDATOR_TIMEOUT_MS)
        return self._durations[JobKind.GATE].find_slow_validators(
            indexes,
            time_ms,
            limit_ms if gap_ms is None else max(_SLOW_GATE_SHARE * gap_ms, _LATE_GATE_MARGIN_MS),
            tries_unmeasured=True,
            min_slowdown_factor=_SLOW_GATE_FACTOR,
        )

    def _is_gate_late(self, job_state: _JobState, time_ms: int) -> bool:
        """Whether its validator is silent, or so late that another one may be faster."""
        contact_ms = max([job_state.changed_ms, *job_state.renewal_times_ms.values()])
        if time_ms - contact_ms > _GATE_RENEWAL_TIMEOUT_MS:
            return True
        median_ms = self._durations[JobKind.GATE].median_ms
        if median_ms is None or self.list_online_validators(time_ms) <= job_state.earlier_indexes:
            return False
        limit_ms = max(_LATE_GATE_FACTOR * median_ms, median_ms + _LATE_GATE_MARGIN_MS)
        return time_ms - job_state.changed_ms > limit_ms

    def _find_far_validators(self, indexes: set[int], time_ms: int) -> set[int]:
        """A job and its verdict add a validator's round trip to every version."""
        round_trips_ms = {
            index: round_trip_ms
            for index, round_trip_ms in self.round_trips_ms.items()
            if index in indexes and index in self._last_gate_poll_ms
            if time_ms - self._last_gate_poll_ms[index] < _VALIDATOR_TIMEOUT_MS
        }
        limit_ms = min(round_trips_ms.values(), default=0) + _NEAR_MARGIN_MS
        return {index for index, value in round_trips_ms.items() if value > limit_ms}

    def _find_recent_validators(self) -> tuple[set[int], dict[int, int]]:
        """Return the validator of the newest gate, if any, and the latest auditor of each block."""
        state, gate_indexes, auditors = self._state, set[int](), {}
        for version in state.versions[max(len(state.versions) - _SEARCHED_VERSION_COUNT, 0) :]:
            if version.turn_id is not None:
                turn = state.turns[version.turn_id]
                if turn.gate_validator_index is not None:
                    gate_indexes = {turn.gate_validator_index}
                if turn.audit is not None:
                    auditors[_get_audit_block(turn)] = turn.audit.validator_index
        for item in self._job_states.values():
            if item.job.kind is JobKind.AUDIT and item.validator_index is not None:
                auditors[_get_audit_block(item.job.turn)] = item.validator_index
        return gate_indexes, auditors

    def _update_job_states(self, time_ms: int) -> None:
        if self._undo_pause and self._has_gate and self.is_undo_exclusive(time_ms):
            self._undo_pause.start_ms = time_ms
        previous_states, self._job_states = self._job_states, {}
        for job in _list_jobs(self._state, self.proposed_turn):
            item = previous_states.get(job.job_id)
            if item is None:
                item = _JobState(job, time_ms, time_ms)
            elif job.undo is not None:  # A verdict must name the current head and terms.
                item.job = job
            self._job_states[job.job_id] = item
        for job_id, item in previous_states.items():
            if item.job.kind is JobKind.EVALUATION and job_id not in self._job_states:
                self._keep_queue_time(item)
            is_measured = item.job.kind in self._durations and job_id not in self._job_states
            if is_measured and item.start_times_ms:
                self._durations[item.job.kind].record_job(item.start_times_ms, time_ms)
        online_indexes = self.list_online_validators(time_ms)
        for job_state in self._job_states.values():
            terms = self._state.get_terms(job_state.job.turn)
            timeout_ms = terms.gate_timeout_ms
            if job_state.job.kind in (*_CHALLENGE_KINDS, JobKind.STEERING):  # These may train.
                timeout_ms += _TRAINING_TIMEOUT_TURN_COUNT * terms.turn_duration_ms
            is_overdue = time_ms - job_state.changed_ms > timeout_ms
            if job_state.job.kind is JobKind.GATE:
                is_overdue |= self._is_gate_late(job_state, time_ms)
            is_claimed = job_state.validator_index is not None
            if is_claimed and (is_overdue or job_state.validator_index not in online_indexes):
                _release_job(job_state, time_ms)

    def _keep_queue_time(self, replaced: _JobState) -> None:
        """Otherwise each newer version would restart an evaluation's wait behind the audits."""
        for item in self._job_states.values():
            if item.job.kind is JobKind.EVALUATION and not replaced.earlier_indexes:
                item.created_ms = replaced.created_ms


def _get_audit_block(turn: Turn) -> int:
    return turn.parent_version // _AUDIT_BLOCK_SIZE


def _get_unconfirmed_finding(job: Job) -> UnconfirmedFinding | None:
    return None if job.challenge is None else job.challenge.support


def _compute_queue_time_ms(job_state: _JobState, validator_index: int, time_ms: int) -> float:
    """A validator takes the job with the lowest result, so that no kind of review starves another.

    Exports contain a challenged turn until it is overturned. So a challenge waits only for earlier
    audits, and for none after the turn's window.
    """
    job = job_state.job
    if job.kind in (JobKind.GATE, JobKind.UNDO):
        return -math.inf
    if job.kind is JobKind.STEERING:  # It has a poll of its own.
        return math.inf
    if validator_index in job_state.earlier_indexes:  # It may fail on this validator every time.
        return job_state.changed_ms
    if job.kind in (JobKind.AUDIT, JobKind.EVALUATION) or time_ms < (job.turn.window_end_ms or 0):
        return job_state.created_ms
    return -math.inf


def _list_jobs(state: LedgerState, proposed_turn: Turn | None) -> list[Job]:
    """Return the open jobs, in the order that breaks ties of `_compute_queue_time_ms`."""
    gated_turn = state.submitted_turn
    if proposed_turn and state.turns[proposed_turn.turn_id].state is TurnState.TRAINING:
        gated_turn = proposed_turn
    turns_by_kind = {
        JobKind.GATE: [gated_turn] if gated_turn else [],
        JobKind.AUDIT: state.unaudited_turns,
    }
    jobs = [
        Job(f"{kind}-{turn.turn_id}", kind, turn)
        for kind, turns in turns_by_kind.items()
        for turn in turns
    ]
    # One at a time per turn. Evidence is public, so a copy must not finish before its original.
    first_challenges: dict[int, Challenge] = {}
    for challenge in state.open_challenges.values():
        first_challenges.setdefault(challenge.turn_id, challenge)
    for turn_id, challenge in first_challenges.items():
        job_id, kind = f"challenge-{challenge.challenge_id}", JobKind.CHALLENGE
        if challenge.support is not None:
            job_id, kind = f"confirmation-{job_id}", JobKind.CONFIRMATION
        jobs.append(Job(job_id, kind, state.turns[turn_id], challenge))
    if due := find_due_undo(state):
        job_id = f"undo-{due[0].turn_id}-{due[1].min_percent}"
        jobs.append(Job(job_id, JobKind.UNDO, due[0], undo=due[1]))
    if turn := find_unevaluated_turn(state):
        jobs.append(Job(f"evaluation-{turn.turn_id}", JobKind.EVALUATION, turn))
    if turn := find_unsteered_turn(state):
        # The id outlasts the head, so that a new version does not cancel the job.
        recipe_revision, revision = state.recipe_revision, state.steering_revision
        job_id = f"steering-{revision + 1}-{recipe_revision}-{len(state.reverts)}"
        if turn.version is None:  # It has failed on the head, so the next version ends the job.
            job_id += f"-{state.head.version}"
        jobs.append(Job(job_id, JobKind.STEERING, turn, None, recipe_revision, revision))
    return jobs


def _claim_job(job_state: _JobState, validator_index: int, time_ms: int) -> None:
    job_state.validator_index, job_state.changed_ms = validator_index, time_ms
    job_state.earlier_indexes.add(validator_index)
    job_state.start_times_ms[validator_index] = time_ms
    job_state.claim_counts[validator_index] += 1


def _release_job(job_state: _JobState, time_ms: int) -> None:
    job_state.validator_index, job_state.changed_ms = None, time_ms
