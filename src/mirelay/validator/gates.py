"""Runs the gate, which is the only job that a handoff waits for.

A finding can cost a deposit, so only a property of the submission may cause one. Every failure
of the validator itself, such as a missing blob or a full disk, is raised instead.
"""

from collections.abc import Sequence

from mirelay.client.errors import InvalidResponseError
from mirelay.protocol.api import Job
from mirelay.protocol.commands import ReportGate
from mirelay.protocol.reasons import EXACT_FINDING_CODES, Reason
from mirelay.protocol.records import Submission, Turn
from mirelay.protocol.subjects import compute_subject_hash
from mirelay.validation.findings import Finding, ReasonCode
from mirelay.validation.public_checks import (
    ROUNDING_TOLERANCE,
    check_public_limits,
    measure_delta,
)
from mirelay.validation.reference_turns import ReferenceTurn
from mirelay.validation.secret_gradient import SecretGradient
from mirelay.validation.secret_sample import HashedWeights
from mirelay.validator.copies import CopySources
from mirelay.validator.findings import convert_error, convert_finding
from mirelay.validator.gradients import GradientCache
from mirelay.validator.harm_sums import HarmSumsFile
from mirelay.validator.refusals import RefusalCounter
from mirelay.validator.segments import SegmentPrefetcher
from mirelay.validator.terms import TermsReader
from mirelay.validator.verification import verify_weights
from mirelay.validator.versions import VersionReader
from mirelay.validator.worker import Worker
from mirelay.weights.model_weights import FloatArray, Weights
from mirelay.weights.segment import SegmentError, create_child

# The longest reference turn has 4 times the cost. The stock client stops at its twelfth refusal.
_LONGEST_REFERENCE_REFUSAL_COUNT = 8


class GateRunner:
    def __init__(
        self,
        worker: Worker,
        reader: VersionReader,
        terms: TermsReader,
        segments: SegmentPrefetcher,
        gradients: GradientCache,
        copies: CopySources,
        refusals: RefusalCounter,
        harm_sums: HarmSumsFile,
    ) -> None:
        self.worker = worker
        self._reader = reader
        self._terms = terms
        self._segments = segments
        self._gradients = gradients
        self._copies = copies
        self._refusals = refusals
        self._harm_sums = harm_sums
        # Both begin with the parent's version and the number of its refused children.
        self._next_parent: tuple[int, int, Weights] | None = None
        self._prepared_seed: tuple[int, int] | None = None
        self._references: dict[tuple[object, ...], ReferenceTurn | None] = {}  # Only the latest.

    async def prepare_worker(self, version: int, head: Weights) -> None:
        """Select the backend and run the slow first batch, so that no gate waits for them."""
        worker, terms = self.worker, await self._terms.fetch_terms()
        _, limits = terms.load_settings(worker.runner.task, version)
        await worker.run_function(worker.select_backend, head, limits)
        await worker.run_function(worker.fill_prefix_cache, head)
        await self._copies.prepare_sources(version, terms.metric)
        self._next_parent = version, await self._refusals.count_refusals(version), head
        await self.prepare_next_gate()

    async def prepare_next_gate(self) -> None:
        """Evaluate the next parent while its child is still being trained."""
        parent, self._next_parent = self._next_parent, None
        if parent is not None:
            await self.worker.run_function(self._prepare_parent, *parent)
            await self.worker.run_function(self._harm_sums.save_sums)

    def _prepare_parent(self, version: int, refusal_count: int, parent: Weights) -> None:
        if self._prepared_seed != (version, refusal_count):  # Another validator has refused a turn.
            self.worker.checker.prepare_parent(None)
        self._prepared_seed = version, refusal_count
        self.worker.seed_checker("parent", version, refusal_count)
        self.worker.checker.prepare_parent(parent)

    async def follow_head(self, version: int) -> None:
        """Read what the gate of a child of `version` needs, so that a takeover does not wait."""
        await self._copies.sample_ancestors(version)
        await self._refusals.count_refusals(version)

    async def run_job(self, job: Job) -> ReportGate:
        turn = job.turn
        version, reason = turn.parent_version, await self._check_turn(turn)
        if reason and reason.code in EXACT_FINDING_CODES:  # It forfeits the deposit.
            await self._terms.fetch_terms(turn, reloads_metric=True)
            parent = await self._reader.get_weights(version, turn.parent_hash)
            reason = await self._check_turn(turn)
            await verify_weights(self._reader, version, parent)
        return ReportGate(turn.turn_id, compute_subject_hash(turn), reason)

    async def _check_turn(self, turn: Turn) -> Reason | None:
        if (submission := turn.submission) is None:
            raise InvalidResponseError("The job has no submission.")
        worker, version = self.worker, turn.parent_version
        terms = await self._terms.fetch_terms(turn)
        _, limits = terms.load_settings(worker.runner.task, version)
        _, parent = await self._reader.get_weights(version, turn.parent_hash)
        refusal_count = await self._refusals.count_refusals(version)
        self._next_parent = version, refusal_count, parent
        segments = await self._segments.take_segments(submission.segments)
        child = await worker.run_function(decode_submission, turn, submission, parent, segments)
        if isinstance(child, Reason):
            return child
        await worker.run_function(worker.select_backend, parent, limits)
        delta = await worker.run_function(measure_delta, terms.metric, parent, child.weights)
        arguments = parent, child.weights, delta

        def get_reference() -> ReferenceTurn | None:
            revisions = turn.recipe_revision, turn.steering_revision
            is_longest = refusal_count >= _LONGEST_REFERENCE_REFUSAL_COUNT
            key = turn.parent_hash, worker.secret_data_hash, *revisions, is_longest
            if key not in self._references:
                reference = terms.train_reference_turn(
                    worker, version, parent, is_longest=is_longest
                )
                self._references = {key: reference}
            return self._references[key]

        def check_child(
            gradient: SecretGradient | None, ancestors: list[FloatArray]
        ) -> Finding | None:
            self._prepare_parent(version, refusal_count, parent)
            self._harm_sums.load_sums()
            worker.seed_checker("child", child.weights_hash)
            return worker.checker.check_child(
                limits, gradient, *arguments, refusal_count, ancestors, get_reference
            )

        finding = await worker.run_function(
            check_public_limits, limits, *arguments, ROUNDING_TOLERANCE
        )
        if finding is None:
            if await self._copies.is_undone_copy(
                turn, terms.metric, delta.values, refusal_count, get_reference
            ):
                finding = Finding(ReasonCode.COPIED_DELTA)
            else:
                ancestors = await self._copies.sample_ancestors(version)
                gradient = await self._gradients.find_gradient(worker, version)
                finding = await worker.run_function(check_child, gradient, ancestors)
        if finding is None:
            self._reader.recent.add_weights(child)
            self._next_parent = version + 1, 0, child.weights
        elif not finding.is_exact:
            self._next_parent = version, refusal_count + 1, parent
        return convert_finding(worker.runner.task, finding)


def decode_submission(
    turn: Turn, submission: Submission, parent: Weights, segments: Sequence[bytes]
) -> HashedWeights | Reason:
    """Apply hash-verified `segments` to `parent`, or return why the submission is invalid."""
    try:
        child = create_child(parent, segments, parent_hash=turn.parent_hash, turn_id=turn.turn_id)
    except SegmentError as error:
        return convert_error("invalid_segment", error)
    if (actual_hash := child.compute_hash()) != submission.weights_hash:
        return Reason("hash_mismatch", {"actual_hash": actual_hash})
    return HashedWeights(actual_hash, child)
