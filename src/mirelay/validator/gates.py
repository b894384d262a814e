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
from mirelay.validation.findings import Finding
from mirelay.validation.public_checks import (
    ROUNDING_TOLERANCE,
    check_public_limits,
    measure_delta,
)
from mirelay.validation.recent_copies import COPY_VERSION_COUNT, CopyDetector
from mirelay.validation.secret_sample import HashedWeights
from mirelay.validator.findings import convert_error, convert_finding
from mirelay.validator.gradients import GradientCache
from mirelay.validator.segments import SegmentPrefetcher
from mirelay.validator.terms import TermsReader
from mirelay.validator.verification import verify_weights
from mirelay.validator.versions import VersionReader
from mirelay.validator.worker import Worker
from mirelay.weights.model_weights import FloatArray, Weights
from mirelay.weights.segment import SegmentError, create_child

_REPLAYED_VERSION_COUNT = 5


class GateRunner:
    def __init__(
        self,
        worker: Worker,
        reader: VersionReader,
        terms: TermsReader,
        segments: SegmentPrefetcher,
        gradients: GradientCache,
    ) -> None:
        self.worker = worker
        self._reader = reader
        self._terms = terms
        self._segments = segments
        self._gradients = gradients
        self._samples: dict[tuple[CopyDetector, str], FloatArray] = {}
        self._next_parent: tuple[int, Weights] | None = None
        self._refused_turn_ids: dict[int, set[int]] = {}  # By the latest parent's version.

    async def prepare_worker(self, version: int, head: Weights) -> None:
        """Select the backend and run the slow first batch, so that no gate waits for them."""
        worker, terms = self.worker, await self._terms.fetch_terms()
        _, limits = terms.load_settings(worker.runner.task, version)
        await worker.run_function(worker.select_backend, head, limits)
        await worker.run_function(worker.fill_prefix_cache, head)
        await self.sample_ancestors(version)
        self._next_parent = version, head
        await self.prepare_next_gate()

    async def prepare_next_gate(self) -> None:
        """Evaluate the next parent while its child is still being trained."""
        parent, self._next_parent = self._next_parent, None
        if parent is not None:
            await self.worker.run_function(self._prepare_parent, *parent)

    def _prepare_parent(self, version: int, parent: Weights) -> None:
        self.worker.seed_checker("parent", version, len(self._refused_turn_ids.get(version, ())))
        self.worker.checker.prepare_parent(parent)

    async def sample_ancestors(self, version: int) -> list[FloatArray]:
        """Return samples for the test for copies. Only the newest versions are worth a replay."""
        detector, samples = self.worker.checker.copy_detector, {}
        lineage = await self._reader.list_lineage(version, COPY_VERSION_COUNT)
        for record in lineage:
            if (key := (detector, record.weights_hash)) in self._samples:
                samples[key] = self._samples[key]
            elif record in lineage[-_REPLAYED_VERSION_COUNT:] or self._reader.recent.find_weights(
                key[1]
            ):
                _, weights = await self._reader.get_weights(record.version, record.weights_hash)
                samples[key] = detector.sample_weights(weights)
        self._samples = samples
        return list(samples.values())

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
        self._next_parent = version, parent
        segments = await self._segments.take_segments(submission.segments)
        child = await worker.run_function(decode_submission, turn, submission, parent, segments)
        if isinstance(child, Reason):
            return child
        await worker.run_function(worker.select_backend, parent, limits)
        ancestors = await self.sample_ancestors(version)
        gradient = await self._gradients.find_gradient(worker, version)
        refused_ids = self._refused_turn_ids.get(version, set()) - {turn.turn_id}

        def check_child() -> Finding | None:
            delta = measure_delta(terms.metric, parent, child.weights)
            arguments = parent, child.weights, delta
            if finding := check_public_limits(limits, *arguments, ROUNDING_TOLERANCE):
                return finding
            self._prepare_parent(version, parent)
            worker.seed_checker("child", child.weights_hash)
            return worker.checker.check_child(
                limits, gradient, *arguments, len(refused_ids), ancestors
            )

        if (finding := await worker.run_function(check_child)) is None:
            self._reader.recent.add_weights(child)
            self._next_parent = version + 1, child.weights
        elif not finding.is_exact:
            self._refused_turn_ids = {version: refused_ids | {turn.turn_id}}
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
