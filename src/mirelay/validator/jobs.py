"""Turns a job about an accepted turn into a verdict.

A finding can cost a deposit, so only a property of the submission may cause one. Every failure
of the validator itself, such as a missing blob or a full disk, is raised instead.
"""

from mirelay.client.errors import InvalidResponseError
from mirelay.client.network_client import NetworkClient
from mirelay.protocol import commands
from mirelay.protocol.api import Job, JobKind
from mirelay.protocol.evaluations import create_evaluation
from mirelay.protocol.reasons import Reason
from mirelay.protocol.records import Evaluation, Turn
from mirelay.protocol.subjects import compute_subject_hash
from mirelay.protocol.types import T, to_micros
from mirelay.tasks.quality import measure_quality
from mirelay.tasks.recipe import RecipeSettings
from mirelay.tasks.task import EvidenceError
from mirelay.validation.calibration import Calibration, adapt_calibration, decode_calibration
from mirelay.validation.output_cache import (
    MAX_STACK_LENGTH,
    select_evaluation_indices,
)
from mirelay.validation.public_checks import measure_delta
from mirelay.validation.score import score_turn
from mirelay.validation.turn_settings import load_turn_settings
from mirelay.validator.evidence import BondWaivers, judge_evidence
from mirelay.validator.findings import convert_attack_rates, convert_error, convert_finding
from mirelay.validator.following import ChainFollower
from mirelay.validator.terms import TermsReader
from mirelay.validator.versions import VersionReader
from mirelay.validator.worker import Worker


class JobRunner:
    """Runs one job at a time, under the terms of its turn's assignment."""

    def __init__(
        self,
        client: NetworkClient,
        worker: Worker,
        gate_worker: Worker,
        reader: VersionReader,
        terms: TermsReader,
        follower: ChainFollower,
    ) -> None:
        self.worker = worker
        self._gate_worker = gate_worker
        self._client = client
        self._reader = reader
        self._terms = terms
        self._follower = follower
        self._waivers = BondWaivers()

    async def run_job(self, job: Job) -> commands.ValidatorRequest:
        turn, subject_hash = job.turn, compute_subject_hash(job.turn, job.challenge)
        match job.kind:
            case JobKind.AUDIT:
                _, calibration = await self._fetch_settings(
                    turn.recipe_revision, turn.parent_version
                )
                score = await self._score_turn(turn, calibration)
                return commands.ReportAudit(turn.turn_id, subject_hash, to_micros(score))
            case JobKind.CHALLENGE:
                challenge = _require_field(job.challenge, "challenge")
                result = await self._test_harm(job)
                return commands.ReportChallenge(challenge.challenge_id, subject_hash, *result)
            case JobKind.CONFIRMATION:
                is_harmful, finding = await self._test_harm(job)
                challenge_id = _require_field(job.challenge, "challenge").challenge_id
                return commands.ReportConfirmation(
                    turn.turn_id, subject_hash, finding if is_harmful else None, challenge_id
                )
            case JobKind.EVALUATION:
                evaluation = await self._evaluate_export(turn)
                return commands.ReportEvaluation(turn.turn_id, subject_hash, evaluation)
            case _:
                raise InvalidResponseError(f"The job has the unexpected kind {job.kind}.")

    async def _fetch_settings(
        self, revision: int | None, parent_version: int
    ) -> tuple[RecipeSettings, Calibration]:
        record = await self._client.get_recipe(revision)
        recipe, _ = load_turn_settings(self.worker.runner.task, record)
        calibration = decode_calibration(record.calibration_json)
        return recipe, adapt_calibration(calibration, recipe, parent_version)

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

    async def _test_harm(self, job: Job) -> tuple[bool, Reason]:
        worker, turn = self.worker, job.turn
        terms = await self._terms.fetch_terms(turn)
        _, parent = await self._reader.get_weights(turn.parent_version, turn.parent_hash)
        _, child = await self._reader.get_weights(
            _require_field(turn.version, "version"),
            _require_field(turn.submission, "submission").weights_hash,
        )
        _, limits = terms.load_settings(worker.runner.task, turn.parent_version)
        await worker.run_function(worker.select_backend, parent, limits)
        if not (text := _require_field(job.challenge, "challenge").evidence):
            delta = await worker.run_function(measure_delta, terms.metric, parent, child)
            finding = await worker.run_function(
                worker.checker.find_severe_harm, limits, parent, child, delta
            )
            reason = convert_finding(worker.runner.task, finding)
            return reason is not None, reason or Reason("no_harm")
        try:
            rates = await judge_evidence(worker, self._reader, job, text, terms, (parent, child))
        except EvidenceError as error:
            return False, convert_error("invalid_evidence", error)
        is_supported = rates.is_upheld or self._waivers.grant_waiver(job, rates)
        return is_supported, convert_attack_rates(rates)

    async def _evaluate_export(self, turn: Turn) -> Evaluation:
        worker, version = self.worker, _require_field(turn.version, "version")
        recipe, _ = (await self._terms.fetch_terms(turn)).load_settings(worker.runner.task, version)
        lineage = await self._reader.list_lineage(version, recipe.count_export_versions(version))
        loss, metrics = await worker.run_function(
            measure_quality,
            worker.runner,
            await self._reader.average_versions(lineage),
            worker.secret_data,
            select_evaluation_indices(worker.secret_data),
        )
        return create_evaluation(version, len(lineage), loss, metrics.get("accuracy"))


def _require_field(value: T | None, name: str) -> T:
    if value is None:
        raise InvalidResponseError(f"The job has no {name}.")
    return value
