"""Runs the gate, which is the only job that a handoff waits for.

A finding can cost a deposit, so only a property of the submission may cause one. Every failure
of the validator itself, such as a missing blob or a full disk, is raised instead.
"""

from collections.abc import Sequence
from typing import NamedTuple

from msgspec.structs import replace

from mirelay.client.errors import InvalidResponseError
from mirelay.client.network_client import NetworkClient
from mirelay.protocol.api import Job
from mirelay.protocol.commands import ReportGate
from mirelay.protocol.reasons import EXACT_FINDING_CODES, Reason
from mirelay.protocol.records import Submission, Turn
from mirelay.protocol.subjects import compute_subject_hash
from mirelay.validation import gate
from mirelay.validation.findings import Finding
from mirelay.validation.public_checks import measure_delta
from mirelay.validation.public_limits import GateLimits
from mirelay.validation.secret_sample import HashedWeights, SecretSample
from mirelay.validator.copies import CopySources
from mirelay.validator.findings import convert_error, convert_finding
from mirelay.validator.gradients import GradientCache
from mirelay.validator.segments import SegmentPrefetcher
from mirelay.validator.terms import TermsReader
from mirelay.validator.verification import verify_weights
from mirelay.validator.versions import VersionReader
from mirelay.validator.worker import Worker
from mirelay.weights.model_weights import Weights
from mirelay.weights.segment import SegmentError, create_child


class _PreparedSample(NamedTuple):
    key: tuple[object, ...]
    sample: SecretSample


class GateRunner:
    def __init__(
        self,
        client: NetworkClient,
        worker: Worker,
        reader: VersionReader,
        terms: TermsReader,
        segments: SegmentPrefetcher,
        gradients: GradientCache,
        copies: CopySources,
    ) -> None:
        self.worker = worker
        self._client = client
        self._reader = reader
        self._terms = terms
        self._segments = segments
        self._gradients = gradients
        self._copies = copies
        self._prepared: _PreparedSample | None = None
        self._is_preparation_due = False
        # Of the latest parent, by version. A takeover starts at 0, which only delays a relaxation.
        self._refusal_counts: dict[int, int] = {}

    async def prepare_worker(self, version: int, head: Weights) -> None:
        """Select the backend and run the slow first batch, so that no gate waits for them."""
        worker, terms = self.worker, await self._terms.fetch_terms()
        _, limits = terms.load_settings(worker.runner.task, version)
        await worker.run_function(worker.select_backend, head, limits)
        await worker.run_function(worker.fill_prefix_cache, head)
        self._is_preparation_due = True
        await self.prepare_next_gate()

    async def prepare_next_gate(self) -> None:
        """After each gate, read and evaluate all that the next one needs except its submission."""
        if not self._is_preparation_due:
            return
        self._is_preparation_due = False
        head, terms = await self._client.get_head(), await self._terms.fetch_terms()
        _, limits = terms.load_settings(self.worker.runner.task, head.version)
        await self._prepare_sample(head.version, head.weights_hash, limits)
        await self._copies.prepare_sources(head.version, terms.metric)
        await self._gradients.find_gradient(self.worker, head.version)

    async def follow_head(self, version: int) -> None:
        """Read what the gate of a child of `version` needs, so that a takeover does not wait."""
        await self._copies.sample_ancestors(version)

    async def run_job(self, job: Job) -> ReportGate:
        turn, self._is_preparation_due = job.turn, True
        version, report = turn.parent_version, await self._judge_turn(turn)
        if report.finding and report.finding.code in EXACT_FINDING_CODES:  # It forfeits.
            await self._terms.fetch_terms(turn, reloads_metric=True)
            parent = await self._reader.get_weights(version, turn.parent_hash)
            report = await self._judge_turn(turn)
            await verify_weights(self._reader, version, parent)
        elif report.finding:
            self._refusal_counts = {version: self._refusal_counts.get(version, 0) + 1}
        return report

    async def _prepare_sample(
        self, version: int, weights_hash: str, limits: GateLimits
    ) -> SecretSample:
        worker, labels = self.worker, (version, self._refusal_counts.get(version, 0))
        _, parent = await self._reader.get_weights(version, weights_hash)
        await worker.run_function(worker.select_backend, parent, limits)
        # The losses of two backends differ by more than a small delta changes them.
        key = *labels, id(parent), worker.secret_data_hash, worker.runner.evaluation_backend
        if self._prepared is None or self._prepared.key != key:
            generator = worker.create_generator("gate", weights_hash, *labels)
            sample = await worker.run_function(
                gate.draw_sample, worker.runner, worker.secret_data, limits, parent, generator
            )
            self._prepared = _PreparedSample(key, sample)
        return self._prepared.sample

    async def _judge_turn(self, turn: Turn) -> ReportGate:
        if (submission := turn.submission) is None:
            raise InvalidResponseError("The job has no submission.")
        worker, version = self.worker, turn.parent_version
        report = ReportGate(turn.turn_id, compute_subject_hash(turn))
        terms = await self._terms.fetch_terms(turn)
        _, limits = terms.load_settings(worker.runner.task, version)
        sample = await self._prepare_sample(version, turn.parent_hash, limits)
        parent, segments = sample.parent, await self._segments.take_segments(submission.segments)
        child = await worker.run_function(decode_submission, turn, submission, parent, segments)
        if isinstance(child, Reason):
            return replace(report, finding=child)
        delta = await worker.run_function(measure_delta, terms.metric, parent, child.weights)
        verdict = await worker.run_function(
            gate.judge_child,
            limits,
            sample,
            child.weights,
            delta,
            await self._gradients.find_gradient(worker, version),
            is_copy=await self._copies.is_copy(turn, limits, terms.metric, child.weights, delta),
            refusal_count=self._refusal_counts.get(version, 0),
        )
        if isinstance(verdict, Finding):
            return replace(report, finding=convert_finding(verdict))
        percent, weights = verdict
        if percent < 100:
            child = HashedWeights(await worker.run_function(weights.compute_hash), weights)
            report = replace(report, scale_percent=percent, weights_hash=child.weights_hash)
        self._reader.recent.add_weights(child)
        return report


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
