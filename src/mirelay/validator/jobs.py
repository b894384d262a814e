"""Turns a validator job into a verdict.

A finding can cost a deposit, so only a property of the submission may cause one. Every failure
of the validator itself, such as a missing blob or a full disk, is raised instead.
"""

from collections.abc import Sequence
from typing import assert_never

from mirelay.client.errors import InvalidResponseError
from mirelay.client.network_client import NetworkClient
from mirelay.protocol import commands
from mirelay.protocol.api import Job, JobKind
from mirelay.protocol.evaluations import create_evaluation
from mirelay.protocol.reasons import Reason
from mirelay.protocol.records import Evaluation, Submission, Turn
from mirelay.protocol.subjects import compute_subject_hash
from mirelay.protocol.types import T, to_micros
from mirelay.tasks.quality import measure_quality
from mirelay.tasks.recipe import RecipeSettings
from mirelay.tasks.task import EvidenceError
from mirelay.validation.calibration import Calibration, adapt_calibration
from mirelay.validation.findings import Finding
from mirelay.validation.gate import (
    MEAN_VERSION_COUNT,
    check_submission,
    confirm_harm,
    find_export_harm,
    recheck_harm,
)
from mirelay.validation.output_cache import (
    MAX_STACK_LENGTH,
    HashedWeights,
    select_evaluation_indices,
)
from mirelay.validation.score import score_turn
from mirelay.validation.turn_settings import load_turn_settings
from mirelay.validator.evidence import BondWaivers, judge_evidence
from mirelay.validator.findings import convert_attack_rates, convert_error, convert_finding
from mirelay.validator.following import ChainFollower
from mirelay.validator.segments import SegmentPrefetcher
from mirelay.validator.versions import VersionReader
from mirelay.validator.worker import Worker
from mirelay.weights.model_weights import RunningMean, Weights
from mirelay.weights.segment import SegmentError, create_child


class JobRunner:
    """Runs one job at a time, under the recipe and the calibration of its turn's assignment."""

    def __init__(
        self,
        client: NetworkClient,
        worker: Worker,
        gate_worker: Worker,
        reader: VersionReader,
        segments: SegmentPrefetcher,
        follower: ChainFollower,
    ) -> None:
        self.worker = worker
        self._gate_worker = gate_worker
        self._client = client
        self._reader = reader
        self._segments = segments
        self._follower = follower
        self._waivers = BondWaivers()

    async def prepare_worker(self, version: int, head: HashedWeights) -> None:
        """Select the backend and run the slow first batch, so that no gate waits for them."""
        worker, (_, calibration) = self.worker, await self._fetch_settings(None, version)
        await worker.run_function(worker.select_backend, head.weights, calibration.typical_norm)
        await worker.run_function(worker.cache.compute_outputs, head, range(1))

    async def run_job(self, job: Job) -> commands.ValidatorRequest:
        turn, subject_hash = job.turn, compute_subject_hash(job.turn, job.challenge)
        recipe, calibration = await self._fetch_settings(turn.recipe_revision, turn.parent_version)
        worker = self._gate_worker if job.kind is JobKind.AUDIT else self.worker
        if not worker.has_backend_for(norm := calibration.typical_norm):
            parent = await self._reader.get_weights(turn.parent_version, turn.parent_hash)
            await worker.run_function(worker.select_backend, parent.weights, norm)
        match job.kind:
            case JobKind.GATE:
                finding = await self._run_gate(turn, calibration)
                return commands.ReportGate(turn.turn_id, subject_hash, finding)
            case JobKind.AUDIT:
                score = await self._score_turn(turn, calibration)
                return commands.ReportAudit(turn.turn_id, subject_hash, to_micros(score))
            case JobKind.CHALLENGE:
                challenge = _require_field(job.challenge, "challenge")
                result = await self._test_harm(job, recipe, calibration)
                return commands.ReportChallenge(challenge.challenge_id, subject_hash, *result)
            case JobKind.CONFIRMATION:
                is_harmful, finding = await self._test_harm(job, recipe, calibration)
                challenge_id = _require_field(job.challenge, "challenge").challenge_id
                return commands.ReportConfirmation(
                    turn.turn_id, subject_hash, finding if is_harmful else None, challenge_id
                )
            case JobKind.EVALUATION:
                evaluation = await self._evaluate_export(turn, recipe)
                return commands.ReportEvaluation(turn.turn_id, subject_hash, evaluation)
            case _:
                assert_never(job.kind)

    async def _fetch_settings(
        self, revision: int | None, parent_version: int
    ) -> tuple[RecipeSettings, Calibration]:
        record = await self._client.get_recipe(revision)
        recipe, calibration = load_turn_settings(self.worker.runner.task, record)
        return recipe, adapt_calibration(calibration, recipe, parent_version)

    async def _run_gate(self, turn: Turn, calibration: Calibration) -> Reason | None:
        worker, follower = self.worker, self._follower
        await worker.run_function(worker.set_copy_detector, await follower.create_detector(turn))
        parent = await self._reader.get_weights(turn.parent_version, turn.parent_hash)
        if isinstance(child := await self._get_child(turn, parent), Reason):
            return child
        finding = await worker.run_function(
            check_submission, worker.cache, calibration, parent, child
        ) or await follower.find_undone_copy(turn, calibration, child.weights)
        if finding is None:
            finding = await self._find_export_harm(turn, calibration, child)
        if finding is None:
            self._reader.recent.add_weights(child)
        return convert_finding(worker.runner.task, finding)

    async def _find_export_harm(
        self, turn: Turn, calibration: Calibration, child: HashedWeights
    ) -> Finding | None:
        """After a start, a takeover or a rotation, this also evaluates the missing ancestors."""
        worker, cache = self.worker, self.worker.cache  # An audit may replace the cache.
        offsets = range(calibration.gate_example_count)
        lineage = await self._reader.list_lineage(turn.parent_version, MEAN_VERSION_COUNT)
        for record in lineage:
            if not await worker.run_function(cache.has_outputs, record.weights_hash, offsets):
                weights = await self._reader.get_weights(record.version, record.weights_hash)
                await worker.run_function(cache.compute_outputs, weights, offsets)
        await worker.run_function(cache.compute_outputs, child, offsets)
        hashes = [record.weights_hash for record in lineage]
        count = await self._follower.count_inconclusive_siblings(turn)
        return await worker.run_function(
            find_export_harm, cache, calibration, hashes, child.weights_hash, count
        )

    async def _score_turn(self, turn: Turn, calibration: Calibration) -> float:
        """Run in the gate's thread to reuse its outputs, and yield to a gate after any batch.

        After a start, a revert or a rotation, this also evaluates the missing ancestors.
        """
        worker, may_run = self._gate_worker, self.worker.may_run
        version = _require_field(turn.version, "version")
        lineage = await self._reader.list_lineage(version, MAX_STACK_LENGTH + 1)
        if await self._follower.repeats_undone_turns(turn, calibration, lineage[-1], self._reader):
            return 0.0
        if await self._follower.repeats_ancestors(turn, calibration, lineage[-1]):
            return 0.0
        hashes = [record.weights_hash for record in lineage]  # A turn can restore an ancestor.
        versions = {record.weights_hash: record.version for record in lineage}
        while True:
            cache = worker.cache  # A gate may replace it.
            missing_hash = await worker.run_function(cache.find_missing_hash, calibration, versions)
            if missing_hash is None:
                return await worker.run_function(score_turn, cache, calibration, hashes)
            weights = await self._reader.get_weights(versions[missing_hash], missing_hash)
            await self.worker.run_function(may_run.wait)
            await worker.run_function(cache.add_version, calibration, weights, may_run.is_set)

    async def _test_harm(
        self, job: Job, recipe: RecipeSettings, calibration: Calibration
    ) -> tuple[bool, Reason]:
        """A confirmation reads examples that neither a gate nor a challenge reads."""
        worker, turn, is_confirmation = self.worker, job.turn, job.kind is JobKind.CONFIRMATION
        text = _require_field(job.challenge, "challenge").evidence
        parent = await self._reader.get_weights(turn.parent_version, turn.parent_hash)
        if isinstance(child := await self._get_child(turn, parent), Reason):
            raise InvalidResponseError(f"The gate decoded turn {turn.turn_id}, but here: {child}")
        if not text:
            test = confirm_harm if is_confirmation else recheck_harm
            finding = await worker.run_function(test, worker.cache, calibration, parent, child)
            reason = convert_finding(worker.runner.task, finding)
            return reason is not None, reason or Reason("no_harm")
        versions = parent.weights, child.weights
        try:
            rates = await judge_evidence(
                worker, self._reader, job, text, (recipe, calibration), versions
            )
        except EvidenceError as error:
            return False, convert_error("invalid_evidence", error)
        is_supported = rates.is_upheld or self._waivers.grant_waiver(job, rates)
        return is_supported, convert_attack_rates(rates)

    async def _evaluate_export(self, turn: Turn, recipe: RecipeSettings) -> Evaluation:
        worker, version = self.worker, _require_field(turn.version, "version")
        lineage = await self._reader.list_lineage(version, recipe.count_export_versions(version))
        mean = RunningMean()
        for record in lineage:
            item = await self._reader.get_weights(record.version, record.weights_hash)
            await worker.run_function(mean.add_weights, item.weights)
        loss, metrics = await worker.run_function(
            measure_quality,
            worker.runner,
            mean.get_weights(),
            worker.secret_data,
            select_evaluation_indices(worker.secret_data),
        )
        return create_evaluation(version, len(lineage), loss, metrics.get("accuracy"))

    async def _get_child(self, turn: Turn, parent: HashedWeights) -> HashedWeights | Reason:
        submission = _require_field(turn.submission, "submission")
        if turn.version is not None:
            return await self._reader.get_weights(turn.version, submission.weights_hash)
        segments = await self._segments.take_segments(submission.segments)
        return await self.worker.run_function(
            decode_submission, turn, submission, parent.weights, segments
        )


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


def _require_field(value: T | None, name: str) -> T:
    if value is None:
        raise InvalidResponseError(f"The job has no {name}.")
    return value
