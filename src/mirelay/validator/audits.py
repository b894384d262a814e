"""Scores accepted turns, against the history of all earlier deltas."""

from mirelay.protocol.commands import ReportAudit
from mirelay.protocol.records import Turn
from mirelay.protocol.subjects import compute_subject_hash
from mirelay.tasks.metric.metric import Metric
from mirelay.tasks.training.recipe import RecipeSettings
from mirelay.validation.public_limits import GateLimits
from mirelay.validation.scoring import measure_turn
from mirelay.validation.secret_gradient import SecretGradient
from mirelay.validator.delta_recorder import DeltaRecorder
from mirelay.validator.worker import Worker
from mirelay.weights.model_weights import Weights


class Auditor:
    def __init__(self, recorder: DeltaRecorder) -> None:
        self._recorder = recorder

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
        await self._recorder.record_versions(turn.parent_version, metric)
        with self._recorder.open_history(metric) as history:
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
        score_micros, subject_hash = measurement.compute_score_micros(), compute_subject_hash(turn)
        return ReportAudit(turn.turn_id, subject_hash, score_micros, measurement.example_count)
