"""Distribution of gates, audits and challenges over the validators."""

from dataclasses import dataclass, field

from msgspec.structs import replace

from mirelay.ledger.state import LedgerState
from mirelay.protocol.api import MAX_WAIT_MS, Job, JobKind
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.records import Challenge, TurnState
from mirelay.scheduling.shards import ShardPool

_VALIDATOR_TIMEOUT_MS = 2 * MAX_WAIT_MS


@dataclass(slots=True)
class _JobState:
    job: Job
    changed_ms: int  # When the job was created, taken or released.
    validator_index: int | None = None
    # Validators that gated this turn, or that took this job and did not finish it.
    earlier_indexes: set[int] = field(default_factory=set)
    shards: ShardPool | None = None
    helper_indexes: set[int] = field(default_factory=set)  # Validators that joined `shards`.


class JobTable:
    """A job may run twice, for example after a leader change. The ledger takes one verdict."""

    def __init__(self, state: LedgerState) -> None:
        self._state = state
        self._job_states: dict[str, _JobState] = {}
        self._last_poll_ms: dict[int, int] = {}

    def list_online_validators(self, time_ms: int) -> set[int]:
        return {
            index
            for index, last_poll_ms in self._last_poll_ms.items()
            if time_ms - last_poll_ms < _VALIDATOR_TIMEOUT_MS
        }

    def require_current_secret(self, validator_index: int, secret_data_hash: str) -> None:
        """Refuse a validator with another dataset, and stop counting it as online."""
        if secret_data_hash != self._state.secret_data_hash:
            self._last_poll_ms.pop(validator_index, None)
            raise RequestError(
                ErrorCode.SECRET_OUTDATED,
                f"Validator {validator_index} has the secret dataset {secret_data_hash}, and the "
                f"ledger commits to {self._state.secret_data_hash}.",
            )

    def record_poll(self, validator_index: int, job_id: str | None, time_ms: int) -> Job | None:
        """Renew the validator's claim on `job_id` and return that job, or release its claim."""
        self._last_poll_ms[validator_index] = time_ms
        self._update_job_states(time_ms)
        for job_state in self._job_states.values():
            if job_state.validator_index == validator_index and job_state.job.job_id != job_id:
                _release_job(job_state, time_ms)
        claimed = self._job_states.get(job_id or "")
        if claimed is None:
            return None
        if validator_index in claimed.helper_indexes and claimed.validator_index is not None:
            return claimed.job
        # After a leader change, a validator keeps the job that it is working on.
        if claimed.validator_index is None and validator_index not in claimed.earlier_indexes:
            _claim_job(claimed, validator_index, time_ms)
        return claimed.job if claimed.validator_index == validator_index else None

    def take_job(self, validator_index: int, time_ms: int) -> Job | None:
        """Return the most urgent free job, leaving a job to a second validator if there is one."""
        self._update_job_states(time_ms)
        online_indexes = self.list_online_validators(time_ms)
        for job_state in self._job_states.values():
            is_left_to_others = (
                validator_index in job_state.earlier_indexes
                and not online_indexes <= job_state.earlier_indexes
                and time_ms - job_state.changed_ms < self._state.parameters.gate_timeout_ms // 2
            )
            if job_state.validator_index is None and not is_left_to_others:
                _claim_job(job_state, validator_index, time_ms)
                # The successor of a failed validator continues from the shared results.
                return replace(
                    job_state.job, seed=job_state.shards.seed if job_state.shards else None
                )
        return self._join_gate(validator_index)

    def share_gate(self, job_id: str, seed: str, time_ms: int) -> ShardPool | None:
        """Open the gate to idle validators. Return None if it is over or runs on another seed."""
        self._update_job_states(time_ms)
        job_state = self._job_states.get(job_id)
        if job_state is None or job_state.job.kind is not JobKind.GATE:
            return None
        if job_state.shards is None:
            job_state.shards = ShardPool(seed)
        return job_state.shards if job_state.shards.seed == seed else None

    def _join_gate(self, validator_index: int) -> Job | None:
        for job_state in self._job_states.values():
            participant_indexes = job_state.earlier_indexes | job_state.helper_indexes
            if job_state.shards is not None and validator_index not in participant_indexes:
                job_state.helper_indexes.add(validator_index)
                return replace(job_state.job, seed=job_state.shards.seed)
        return None

    def _update_job_states(self, time_ms: int) -> None:
        self._job_states = {
            job.job_id: self._job_states.get(job.job_id) or _create_job_state(job, time_ms)
            for job in _list_jobs(self._state)
        }
        online_indexes = self.list_online_validators(time_ms)
        for job_state in self._job_states.values():
            is_overdue = time_ms - job_state.changed_ms > self._state.parameters.gate_timeout_ms
            is_claimed = job_state.validator_index is not None
            if is_claimed and (is_overdue or job_state.validator_index not in online_indexes):
                _release_job(job_state, time_ms)


def _list_jobs(state: LedgerState) -> list[Job]:
    """Return the open jobs, most urgent first."""
    gates = [
        Job(f"gate-{turn.turn_id}", JobKind.GATE, turn)
        for turn in state.pending_turns[:1]
        if turn.state is TurnState.SUBMITTED
    ]
    audits = [Job(f"audit-{turn.turn_id}", JobKind.AUDIT, turn) for turn in state.unaudited_turns]
    # One at a time per turn. Evidence is public, so a copy must not finish before its original.
    first_challenges: dict[int, Challenge] = {}
    for challenge in state.open_challenges.values():
        first_challenges.setdefault(challenge.turn_id, challenge)
    challenges = [
        Job(f"challenge-{item.challenge_id}", JobKind.CHALLENGE, state.turns[item.turn_id], item)
        for item in first_challenges.values()
    ]
    return gates + audits + challenges


def _create_job_state(job: Job, time_ms: int) -> _JobState:
    gate_index = job.turn.gate_validator_index
    return _JobState(job, time_ms, earlier_indexes=set() if gate_index is None else {gate_index})


def _claim_job(job_state: _JobState, validator_index: int, time_ms: int) -> None:
    job_state.validator_index, job_state.changed_ms = validator_index, time_ms
    job_state.earlier_indexes.add(validator_index)


def _release_job(job_state: _JobState, time_ms: int) -> None:
    job_state.validator_index, job_state.changed_ms = None, time_ms
