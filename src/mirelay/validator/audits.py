"""Scores accepted turns, against the history of all earlier deltas."""

import asyncio

from msgspec.structs import replace

from mirelay.client.network_client import NetworkClient
from mirelay.protocol.commands import ReportAudit
from mirelay.protocol.records import Turn
from mirelay.protocol.subjects import compute_subject_hash
from mirelay.tasks.metric.metric import Metric
from mirelay.tasks.training.recipe import RecipeSettings
from mirelay.validation.public_limits import GateLimits
from mirelay.validation.scoring import measure_turn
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
        recipe: RecipeSettings | None = None,
    ) -> ReportAudit:
        """`versions` are the turn's parent and child."""
        await self._recorder.prepare_audit(turn.parent_version, metric)
        with self._recorder.open_history(metric) as history:
            unread = [
                item for item in history.list_unread_versions() if item <= turn.parent_version
            ]
            measurement = await worker.run_function(
                measure_turn,
                worker.runner,
                worker.secret_data,
                history,
                limits=limits,
                metric=metric,
                gradient=gradient,
                parent_version=turn.parent_version,
                parent=versions[0],
                child=versions[1],
                generator=worker.create_generator("audit", turn.turn_id),
                recipe=recipe,
            )
        delta = versions[1].parameters - versions[0].parameters
        signature = await worker.run_function(
            SharedSignature, metric, delta, worker.create_generator
        )
        cosine = await worker.run_function(
            signature.estimate_max_cosine, await self._fetch_signatures(unread)
        )
        measurement = measurement._replace(cosine=max(measurement.cosine, cosine))
        score_micros = measurement.compute_score_micros(includes_size=turn.rules_version < 5)
        subject_hash = compute_subject_hash(turn)
        report = ReportAudit(turn.turn_id, subject_hash, score_micros, measurement.example_count)
        if turn.rules_version < 5:
            return report
        report = replace(report, size_percent=measurement.compute_size_percent())
        if turn.version_hash is None:
            return report
        encrypted_signature = signature.encrypt_signature(turn.version_hash)
        return replace(report, delta_signature=encrypted_signature)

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
