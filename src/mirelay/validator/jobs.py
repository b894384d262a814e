"""Turns a validator job into a verdict.

A rejection forfeits a deposit, so only a property of the submission may cause one. Every failure
of the validator itself, such as a missing blob or a full disk, is raised instead.
"""

import asyncio
import dataclasses
import functools
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import ParamSpec

import numpy as np

from mirelay.client.errors import InvalidResponseError
from mirelay.client.synchronizer import WeightsSynchronizer
from mirelay.protocol.api import Job, JobKind
from mirelay.protocol.commands import (
    GateDecision,
    ReportAudit,
    ReportChallenge,
    ReportGate,
    ValidatorRequest,
)
from mirelay.protocol.records import Challenge, Turn
from mirelay.protocol.subjects import compute_subject_hash
from mirelay.protocol.types import MAX_TEXT_LENGTH, T, to_micros
from mirelay.validation.audit import audit_turn, measure_public_loss
from mirelay.validation.context import ValidationContext
from mirelay.validation.evidence import evaluate_evidence
from mirelay.validation.gate import check_submission
from mirelay.validation.history import History
from mirelay.validator.history_cache import HistoryCache
from mirelay.validator.sharding import ShardCoordinator
from mirelay.weights.model_weights import Weights
from mirelay.weights.segment import SegmentError, create_child

_P = ParamSpec("_P")


class JobRunner:
    """`executor` must have one thread, because `context` holds one model."""

    def __init__(
        self,
        context: ValidationContext,
        synchronizer: WeightsSynchronizer,
        histories: HistoryCache,
        executor: ThreadPoolExecutor,
        shards: ShardCoordinator,
    ) -> None:
        self.context = context
        self._synchronizer = synchronizer
        self._histories = histories
        self._executor = executor
        self._shards = shards

    async def run_job(self, job: Job) -> ValidatorRequest:
        if job.challenge is not None:
            return await self._run_challenge(job.turn, job.challenge)
        if job.kind is JobKind.AUDIT:
            return await self._run_audit(job.turn)
        return await self._run_gate(job)

    async def _run_gate(self, job: Job) -> ReportGate:
        turn = job.turn
        if turn.submission is None:
            raise InvalidResponseError(f"The gate job's turn {turn.turn_id} has no submission.")
        segments = await self._synchronizer.get_segments(
            turn.parent_version + 1, turn.submission.segments
        )
        history = await self._histories.get_history(turn.parent_version)
        seed = job.seed or _create_secret_generator().bytes(32).hex()
        generator = np.random.default_rng(int(seed, 16))
        arguments = (history, turn, segments, turn.submission.weights_hash, generator)
        mapper = self._shards.create_mapper(job.job_id, seed, is_sharded=job.seed is not None)
        context = dataclasses.replace(self.context, map_examples=mapper)
        report = await self._run_in_executor(judge_submission, context, *arguments)
        self._shards.record_gate(mapper)
        return report

    async def _run_audit(self, turn: Turn) -> ReportAudit:
        parent, child = await self._get_versions(turn)
        result = await self._run_in_executor(
            audit_turn, self.context, parent, child, _create_secret_generator()
        )
        loss = await self._run_in_executor(measure_public_loss, self.context, child)
        return ReportAudit(
            turn.turn_id,
            compute_subject_hash(turn),
            result.is_harmful,
            result.message[:MAX_TEXT_LENGTH],
            to_micros(result.effect),
            None if loss is None else round(loss * 1e6),  # Public data needs no coarse rounding.
        )

    async def _run_challenge(self, turn: Turn, challenge: Challenge) -> ReportChallenge:
        versions, generator = await self._get_versions(turn), _create_secret_generator()
        if challenge.evidence:
            evidence = await self._run_in_executor(
                evaluate_evidence, self.context, challenge.evidence, versions, generator
            )
            is_upheld, message = evidence.is_upheld, evidence.message
        else:
            audit = await self._run_in_executor(
                audit_turn, self.context, *versions, generator, is_challenged=True
            )
            is_upheld, message = audit.is_harmful, audit.message
        subject_hash = compute_subject_hash(turn, challenge)
        return ReportChallenge(
            challenge.challenge_id, subject_hash, is_upheld, message[:MAX_TEXT_LENGTH]
        )

    async def _get_versions(self, turn: Turn) -> tuple[Weights, Weights]:
        """Return the weights of the accepted turn's parent, and its own."""
        if turn.version is None:
            raise InvalidResponseError(f"The job's turn {turn.turn_id} has no version.")
        parent = await self._synchronizer.get_weights(turn.parent_version)
        return parent, await self._synchronizer.get_weights(turn.version)

    async def _run_in_executor(
        self, function: Callable[_P, T], *arguments: _P.args, **keywords: _P.kwargs
    ) -> T:
        return await asyncio.wrap_future(self._executor.submit(function, *arguments, **keywords))


def judge_submission(
    context: ValidationContext,
    history: History,
    turn: Turn,
    segments: Sequence[bytes],
    declared_hash: str,
    random_generator: np.random.Generator,
) -> ReportGate:
    """Decode hash-verified `segments` onto `history.head`, and run `check` on the result."""
    create_report = functools.partial(ReportGate, turn.turn_id, compute_subject_hash(turn))
    try:
        child = create_child(
            history.head, segments, parent_hash=turn.parent_hash, turn_id=turn.turn_id
        )
    except SegmentError as error:
        explanation = f"The segments cannot be decoded: {error}"[:MAX_TEXT_LENGTH]
        return create_report(GateDecision.REJECT, "invalid_segment", explanation, 0)
    if (actual_hash := child.compute_hash()) != declared_hash:
        explanation = f"The segments decode to {actual_hash}, but weights_hash is {declared_hash}."
        return create_report(GateDecision.REJECT, "hash_mismatch", explanation, 0)
    result = check_submission(context, history, child, random_generator)
    return create_report(
        result.decision,
        result.reason_code.value,
        result.message[:MAX_TEXT_LENGTH],
        to_micros(result.effect),
    )


def _create_secret_generator() -> np.random.Generator:
    """Seed from the operating system, so that no contributor can predict the examples."""
    return np.random.default_rng()
