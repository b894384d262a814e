"""Scores accepted turns, against the history of all earlier deltas."""

import asyncio

from mirelay.client.network_client import NetworkClient
from mirelay.protocol.commands import ReportAudit
from mirelay.protocol.pay import LEVEL_MICROS
from mirelay.protocol.records import Turn
from mirelay.protocol.subjects import compute_subject_hash
from mirelay.tasks.metric.metric import Metric
from mirelay.validation.public_limits import GateLimits
from mirelay.validation.scoring import TurnScorer
from mirelay.validation.secret_gradient import SecretGradient
from mirelay.validation.shared_signatures import SharedSignature
from mirelay.validator.delta_recorder import DeltaRecorder
from mirelay.validator.worker import Worker
from mirelay.weights.model_weights import Weights

_MAX_REQUEST_COUNT = 8


class AuditDeclinedError(Exception):
    """The next poll releases the job, and the leader then prefers the other validators for it."""


class Auditor:
    def __init__(self, client: NetworkClient, recorder: DeltaRecorder) -> None:
        self._client, self._recorder = client, recorder
        # By version: its `weights_hash`, and its audit's `delta_signature` or "".
        self._signatures: dict[int, tuple[str, str]] = {}
        self._declined_turn_ids: set[int] = set()
        self._scorer: TurnScorer | None = None

    async def check_history(self, turn: Turn, metric: Metric) -> None:
        """Raise `AuditDeclinedError` once for each turn, if an earlier delta cannot be read.

        Another validator may have read it. If none has, waiting would stop the chain.
        """
        await self._recorder.prepare_audit(turn.parent_version, metric)
        with self._recorder.open_history(metric) as history:
            versions = history.list_incomplete_versions(turn.parent_version)
        if versions and turn.turn_id not in self._declined_turn_ids:
            self._declined_turn_ids.add(turn.turn_id)
            raise AuditDeclinedError(f"the deltas of {len(versions)} versions are unavailable")

    async def audit_turn(
        self,
        turn: Turn,
        worker: Worker,
        versions: tuple[Weights, Weights],
        limits: GateLimits,
        metric: Metric,
        gradient: SecretGradient,
    ) -> ReportAudit:
        """`versions` are the turn's parent and child."""
        version, delta = turn.parent_version, versions[1].parameters - versions[0].parameters
        if not (self._scorer and self._scorer.is_current(gradient, metric)):
            generator = worker.create_generator("audit", turn.turn_id)
            arguments = gradient, metric, limits.reference_norm, generator
            self._scorer = await worker.run_function(
                TurnScorer, worker.runner, worker.secret_data, *arguments
            )
        await self._recorder.prepare_audit(version, metric)
        with self._recorder.open_history(metric) as history:
            unread = [item for item in history.list_unread_versions() if item <= version]
            measurement = await worker.run_function(
                self._scorer.measure_turn, history, version, delta, limits.reference_norm
            )
        signature = await worker.run_function(
            SharedSignature, metric, delta, worker.create_generator
        )
        cosine = await worker.run_function(
            signature.estimate_max_cosine, await self._fetch_signatures(unread)
        )
        level, *percents = measurement._replace(
            cosine=max(measurement.cosine, cosine)
        ).compute_grade()
        return ReportAudit(
            turn.turn_id,
            compute_subject_hash(turn),
            level * LEVEL_MICROS,
            gradient.example_count,
            signature.encrypt_signature(turn.version_hash or ""),
            *percents,
        )

    async def _fetch_signatures(self, versions: list[int]) -> dict[str, str]:
        """Return the ledger's signatures of `versions`, by `weights_hash`. It needs no archive."""
        cached = self._signatures
        cached = self._signatures = {item: cached[item] for item in versions if item in cached}
        missing = [item for item in versions if item not in cached]
        for start in range(0, len(missing), _MAX_REQUEST_COUNT):
            batch = missing[start : start + _MAX_REQUEST_COUNT]
            await asyncio.gather(*map(self._fetch_signature, batch))
        return {weights_hash: text for weights_hash, text in cached.values() if text}

    async def _fetch_signature(self, version: int) -> None:
        (record,) = await self._client.get_versions(version, 1)
        turn = await self._client.get_turn(record.turn_id) if record.turn_id else None
        if turn and turn.audit:
            self._signatures[version] = record.weights_hash, turn.audit.delta_signature or ""
        elif turn is None or turn.settlement:
            self._signatures[version] = record.weights_hash, ""
