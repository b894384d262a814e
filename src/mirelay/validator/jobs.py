"""Turns a job about an accepted turn into a verdict.

A finding can cost a deposit, so only a property of the submission may cause one. Every failure
of the validator itself, such as a missing blob or a full disk, is raised instead.
"""

from mirelay.client.errors import InvalidResponseError
from mirelay.client.network_client import NetworkClient
from mirelay.protocol import commands
from mirelay.protocol.api import Job, JobKind
from mirelay.protocol.reasons import Reason
from mirelay.protocol.records import Challenge, Turn
from mirelay.protocol.subjects import compute_subject_hash
from mirelay.protocol.types import T
from mirelay.validation import gate
from mirelay.validation.public_limits import GateLimits
from mirelay.validation.secret_sample import HashedWeights
from mirelay.validator.audits import Auditor
from mirelay.validator.evidence import judge_evidence
from mirelay.validator.findings import convert_finding
from mirelay.validator.gradients import GradientCache
from mirelay.validator.terms import Terms, TermsReader
from mirelay.validator.verification import verify_weights
from mirelay.validator.versions import VersionReader
from mirelay.validator.worker import Worker
from mirelay.weights.model_weights import Weights

# A challenge that is supported with one of these is never confirmed, so its bond returns.
_INCONCLUSIVE_CODES = frozenset({"non_finite_loss", "invalid_evidence"})


class JobRunner:
    """Runs one job at a time, under the terms of its turn's assignment."""

    def __init__(
        self,
        client: NetworkClient,
        worker: Worker,
        reader: VersionReader,
        terms: TermsReader,
        gradients: GradientCache,
        auditor: Auditor,
    ) -> None:
        self.worker = worker
        self._client = client
        self._reader = reader
        self._terms = terms
        self._gradients = gradients
        self._auditor = auditor

    async def run_job(self, job: Job) -> commands.ValidatorRequest:
        turn, subject_hash = job.turn, compute_subject_hash(job.turn, job.challenge)
        match job.kind:
            case JobKind.AUDIT:
                return await self._audit_turn(turn)
            case JobKind.CHALLENGE:
                challenge = _require_field(job.challenge, "challenge")
                result = await self._test_harm(job)
                return commands.ReportChallenge(challenge.challenge_id, subject_hash, *result)
            case JobKind.CONFIRMATION:
                challenge = _require_field(job.challenge, "challenge")
                finding = await self._confirm_finding(job, challenge)
                return commands.ReportConfirmation(
                    turn.turn_id, subject_hash, finding, challenge.challenge_id
                )
            case _:
                raise InvalidResponseError(f"The job has the unexpected kind {job.kind}.")

    async def _prepare_turn(self, turn: Turn) -> tuple[Terms, GateLimits, Weights, Weights]:
        """Select the worker's backend, and return the turn's terms, limits, parent and child."""
        worker = self.worker
        terms = await self._terms.fetch_terms(turn)
        _, parent = await self._reader.get_weights(turn.parent_version, turn.parent_hash)
        _, child = await self._reader.get_weights(
            _require_field(turn.version, "version"),
            _require_field(turn.version_hash, "version_hash"),
        )
        _, limits = terms.load_settings(worker.runner.task, turn.parent_version)
        await worker.run_function(worker.select_backend, parent, limits)
        return terms, limits, parent, child

    async def _audit_turn(self, turn: Turn) -> commands.ReportAudit:
        worker, version = self.worker, turn.parent_version
        await self._auditor.check_history(
            turn, worker, (await self._terms.fetch_terms(turn)).metric
        )
        terms, limits, parent, child = await self._prepare_turn(turn)
        gradient = await self._gradients.get_audit_gradient(worker, version)
        return await self._auditor.audit_turn(
            turn, worker, (parent, child), limits, terms.metric, gradient
        )

    async def _confirm_finding(self, job: Job, challenge: Challenge) -> Reason | None:
        if _require_field(challenge.support, "support").finding.code in _INCONCLUSIVE_CODES:
            return None
        is_supported, finding = await self._test_harm(job)
        return finding if is_supported and finding.code not in _INCONCLUSIVE_CODES else None

    async def _test_harm(self, job: Job) -> tuple[bool, Reason]:
        """Return whether the test supports the challenge, and its finding."""
        with self.worker.use_empty_prefix_cache():
            return await self._run_harm_test(job)

    async def _run_harm_test(self, job: Job) -> tuple[bool, Reason]:
        turn = job.turn
        await self._terms.fetch_terms(turn, reloads_metric=True)
        _, limits, parent, child = await self._prepare_turn(turn)
        if text := _require_field(job.challenge, "challenge").evidence:
            result = await self.worker.run_function(
                judge_evidence, self.worker, job.kind, text, (parent, child)
            )
        else:
            result = await self._test_loss(job, limits, (parent, child))
        # Either verdict costs one party credits.
        child_hash = _require_field(turn.version_hash, "version_hash")
        for version, cached in (
            (turn.parent_version, HashedWeights(turn.parent_hash, parent)),
            (_require_field(turn.version, "version"), HashedWeights(child_hash, child)),
        ):
            await verify_weights(self._reader, version, cached)
        return result

    async def _test_loss(
        self, job: Job, limits: GateLimits, versions: tuple[Weights, Weights]
    ) -> tuple[bool, Reason]:
        worker = self.worker
        finding = await worker.run_function(
            gate.find_severe_harm,
            worker.runner,
            worker.secret_data,
            limits,
            *versions,
            is_confirmation=job.kind is JobKind.CONFIRMATION,
        )
        reason = convert_finding(finding)
        return reason is not None, reason or Reason("no_harm")


def _require_field(value: T | None, name: str) -> T:
    if value is None:
        raise InvalidResponseError(f"The job has no {name}.")
    return value
