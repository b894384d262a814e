"""Scores accepted turns, against the history of earlier deltas."""

import asyncio
from collections import deque

from mirelay.client.network_client import NetworkClient
from mirelay.protocol.api import MAX_PAGE_SIZE
from mirelay.protocol.commands import ReportAudit
from mirelay.protocol.pay import LEVEL_MICROS
from mirelay.protocol.records import Turn
from mirelay.protocol.subjects import compute_subject_hash
from mirelay.tasks.metric.metric import Metric
from mirelay.validation.public_limits import GateLimits
from mirelay.validation.scoring import TurnScorer
from mirelay.validation.secret_gradient import SecretGradient
from mirelay.validation.shared_signatures import SharedSignatures
from mirelay.validator.delta_recorder import DeltaRecorder
from mirelay.validator.worker import Worker
from mirelay.weights.model_weights import Weights


class AuditDeclinedError(Exception):
    """The next poll releases the job, and the leader then prefers the other validators for it."""


class Auditor:
    def __init__(self, client: NetworkClient, recorder: DeltaRecorder) -> None:
        self._client, self._recorder = client, recorder
        self._signatures: tuple[object, SharedSignatures] | None = None  # With what it depends on.
        self._next_version = 1  # No earlier one still needs its signature from the ledger.
        self._signatures_lock = asyncio.Lock()
        self._declined_turn_ids = deque[int](maxlen=MAX_PAGE_SIZE)
        self._scorer: TurnScorer | None = None

    async def check_history(self, turn: Turn, worker: Worker, metric: Metric) -> None:
        """Raise `AuditDeclinedError` once for each turn, if an earlier delta is still unread.

        Another validator may have read it. If none has, waiting would stop the chain.
        """
        await self._recorder.prepare_audit(turn.parent_version, metric)
        await self.fetch_signatures(worker, turn.parent_version, metric)
        count = self._recorder.count_missing_versions(turn.parent_version, metric)
        if count and turn.turn_id not in self._declined_turn_ids:
            self._declined_turn_ids.append(turn.turn_id)
            raise AuditDeclinedError(f"the deltas of {count} versions are unread")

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
            measurement = await worker.run_function(
                self._scorer.measure_turn, history, version, delta, limits.reference_norm
            )
        signatures = await self.fetch_signatures(worker, version, metric)
        self._recorder.shared_signatures = signatures
        signature, cosine = await worker.run_function(
            signatures.sign_delta, metric, delta, version, turn.version_hash or ""
        )
        level, *percents = measurement._replace(
            cosine=max(measurement.cosine, cosine)
        ).compute_grade()
        return ReportAudit(
            turn.turn_id,
            compute_subject_hash(turn),
            level * LEVEL_MICROS,
            gradient.example_count,
            signature,
            *percents,
        )

    async def fetch_signatures(
        self, worker: Worker, last_version: int, metric: Metric
    ) -> SharedSignatures:
        """Return the ledger's signatures of the unread versions. It needs no archive."""
        async with self._signatures_lock:
            with self._recorder.open_history(metric) as history:
                key = history, worker.secret_data_hash
                if self._signatures is None or self._signatures[0] != key:
                    arguments = metric.manifest.parameter_count, worker.create_generator
                    self._signatures = key, await asyncio.to_thread(SharedSignatures, *arguments)
                    self._next_version = 1
                unread = set(history.list_unread_versions(self._next_version, last_version))
                indexed_version, _ = history.find_last_version() or (0, "")
            signatures, next_version = self._signatures[1], min(last_version, indexed_version) + 1
            for page in sorted({version // MAX_PAGE_SIZE for version in unread}):
                start = max(page * MAX_PAGE_SIZE, self._next_version)
                count = min((page + 1) * MAX_PAGE_SIZE, last_version + 1) - start
                items = await self._client.get_signatures(start, count)
                for version, (weights_hash, text) in enumerate(items, start):
                    if text is None:
                        next_version = min(next_version, version)
                    elif version in unread and not signatures.add_signature(
                        version, weights_hash, text
                    ):
                        self._recorder.unsigned_versions.add(version)
                if len(items) < count:  # That replica lags.
                    next_version = min(next_version, start + len(items))
            self._next_version = max(self._next_version, next_version)
            return signatures
