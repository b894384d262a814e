"""Grades a turn by the gain from the new part of its delta, and by its evidence of real examples.

journal/lasting-pay.md compares the alternatives.
"""

import dataclasses
import math
from typing import NamedTuple

import numpy as np
import torch
from torch import Tensor
from torch.utils.dlpack import from_dlpack

from mirelay.protocol.pay import Grade, convert_to_level
from mirelay.tasks.metric.metric import Metric
from mirelay.tasks.task import Dataset
from mirelay.tasks.training.logits import transform_logits
from mirelay.tasks.training.runner import ModelRunner
from mirelay.validation.delta_history import METRIC_POWERS, DeltaHistory
from mirelay.validation.secret_gradient import SecretGradient
from mirelay.weights.manifest import Manifest, TensorRole
from mirelay.weights.model_weights import FloatArray, Weights

_HALF_SAMPLE_SIZE = 64
_COLUMN_COUNT = 32  # Of each row of logits, the highest at the anchor.
_TEMPERATURE = 2  # Of their weights. At 1, the few uncertain examples would dominate.
_CENTERING_COUNT = 3
_STEP_NORM_RATIO = 0.5  # To the reference norm. Rounding to bfloat16 hides much smaller steps.
_MIN_AGREEMENT = 0.15  # Where honest turns have none, its noise must not decide pay.
_STEPS_PER_DOUBLING = 8

_RECENT_VERSION_COUNT, _MAX_RELATED_COUNT = 16, 512
_MIN_SKETCH_DEVIATIONS = 4.0  # Of the cosine of a further direction. Each adds error to a score.
_RIDGE = 0.001  # Added to the Gram matrix of unit deltas, which may be linearly dependent.
_MAX_COSINE, _MAX_REPEATED_SHARE = 0.85, 0.9


class Measurement(NamedTuple):
    """Never published. Slopes are first-order decreases of the mean secret loss."""

    cosine: float
    """The largest with any earlier delta, times any stored power of the metric."""
    repeated_share: float
    """Of the delta's squared norm, in the span of the earlier deltas."""
    slope: float
    """Along the remainder."""
    standard_error: float
    agreement: float
    """The cosine of the changes that the model's two halves cause in the secret outputs."""
    density: float
    """The size of their sum, relative to that for a natural gradient step of the same norm."""
    norm_ratio: float
    """To the reference turn's."""

    def compute_grade(self) -> Grade:
        size_percent = round(100 * self.norm_ratio)
        is_new = self.cosine < _MAX_COSINE and self.repeated_share < _MAX_REPEATED_SHARE
        if not (is_new and self.standard_error > 0):
            return Grade(0, size_percent, 0, 0)
        novelty = (1 - self.repeated_share) ** 2
        return Grade(
            convert_to_level(self.slope / self.standard_error),
            size_percent,
            _round_percent(novelty * max(_MIN_AGREEMENT, self.agreement)),
            _round_percent(self.density),
        )


class _Response(NamedTuple):
    losses: Tensor  # The change in each example's.
    outputs: Tensor  # The weighted change in the logits, or in the losses of a task without any.


class TurnScorer:
    """Serves all turns that share `gradient` and `metric`, with two forward passes for each."""

    def __init__(
        self,
        runner: ModelRunner,
        secret_data: Dataset,
        gradient: SecretGradient,
        metric: Metric,
        reference_norm: float,
        generator: np.random.Generator,
    ) -> None:
        self.gradient, self.metric = gradient, metric
        self._runner, self._secret_data = runner, secret_data
        self._step_norm = _STEP_NORM_RATIO * reference_norm
        self._seed = int(generator.integers(1 << 62))
        # The few examples that a good model gets wrong have most of the variance, and a plain
        # sample can miss all of them (journal/bugs/F1250-standard-error-of-rare-errors.md).
        hardest, others = np.split(gradient.indices, [_HALF_SAMPLE_SIZE])
        self._indices = np.append(hardest, generator.permutation(others)[:_HALF_SAMPLE_SIZE])
        self._counts = np.repeat([len(hardest), len(others)], _HALF_SAMPLE_SIZE)
        self._columns: list[Tensor] = []  # For each cross-entropy that the task computes.
        self._losses, self._outputs = self._evaluate_weights(gradient.anchor)
        self._weights = (self._outputs / _TEMPERATURE).softmax(dim=1)
        # A new metric changes the response to every delta, by up to a half.
        step = self._filter_delta(metric.multiply_vector(gradient.calibrated, -1).numpy())
        self._unit_size = float(self._measure_response(step).outputs.norm())

    def is_current(self, gradient: SecretGradient, metric: Metric) -> bool:
        return gradient is self.gradient and metric is self.metric

    def measure_turn(
        self, history: DeltaHistory, parent_version: int, delta: FloatArray, reference_norm: float
    ) -> Measurement:
        """`history` must have every version up to `parent_version`, and is not modified."""
        signature, sketch = history.create_signature(delta), history.project_vector(delta)
        repeated = _project_on_span(_load_basis(history, sketch, signature, parent_version), sketch)
        repeated_share = (_compute_norm(repeated) / (_compute_norm(sketch) or 1)) ** 2
        repeated *= self._step_norm / (_compute_norm(delta) or 1)  # Now a part of `step`.
        whitened = history.project_gradient(self.metric, self.gradient.calibrated)
        collision_rate = 1 / len(whitened) - 1 / len(delta)
        projection_error = _compute_norm(repeated) * _compute_norm(whitened) * collision_rate**0.5
        agreement, response = self._measure_halves(step := self._filter_delta(delta))
        variance = np.cov(response.losses.numpy(), aweights=self._counts)
        sampling_error = math.sqrt(variance / self.gradient.example_count)
        return Measurement(
            cosine=history.estimate_max_cosine(signature, parent_version),
            repeated_share=repeated_share,
            slope=float(whitened @ repeated) - float(self.gradient.calibrated @ step),
            standard_error=sampling_error and math.hypot(sampling_error, projection_error),
            agreement=agreement,
            density=float(response.outputs.norm()) / (self._unit_size or 1),
            norm_ratio=self.metric.compute_norm(from_dlpack(delta)) / reference_norm,
        )

    def _filter_delta(self, delta: FloatArray) -> FloatArray:
        """Return the step whose whitened form is parallel to `delta`.

        That damps the steep directions, which all turns share and the codec fills with noise.
        """
        step = self.metric.multiply_vector(delta, -0.5)
        return step.mul_(self._step_norm / (_compute_norm(delta) or 1)).numpy()

    def _measure_halves(self, step: FloatArray) -> tuple[float, _Response]:
        """Training moves all layers toward the same outputs. Noise of any shape does not."""
        if not (boundary := _find_middle_boundary(self.gradient.anchor.manifest)):
            return 1.0, self._measure_response(step)
        first = self._measure_response(step, slice(boundary))
        second = self._measure_response(step, slice(boundary, None))
        agreement = torch.cosine_similarity(first.outputs, second.outputs, dim=0, eps=1e-30)
        return float(agreement), _Response(*map(torch.add, first, second))

    def _measure_response(self, step: FloatArray, span: slice = slice(None)) -> _Response:
        anchor = self.gradient.anchor
        parameters = anchor.parameters.copy()
        parameters[span] += step[span]
        try:
            losses, outputs = self._evaluate_weights(
                dataclasses.replace(anchor, parameters=parameters)
            )
            changes = (outputs - self._outputs).nan_to_num(0, 0, 0)
        except Exception:  # noqa: BLE001 - No gate has seen these weights, so the task can raise.
            self._evaluate_weights(anchor)  # If this raises too, the error is the validator's.
            losses, changes = self._losses, torch.zeros_like(self._outputs)
        changes = self._center_logits(changes) if self._columns else changes - changes.mean()
        return _Response((losses - self._losses).nan_to_num(0, 0, 0), changes.flatten())

    def _center_logits(self, changes: Tensor) -> Tensor:
        """Remove each row's and each class's mean. Shifting a class needs no example."""
        columns, weights = torch.cat(self._columns), self._weights.nan_to_num(0)
        totals = columns.flatten().bincount(weights.flatten()).clamp(min=1e-30)
        for _ in range(_CENTERING_COUNT):
            changes = changes - (weights * changes).sum(dim=1, keepdim=True)
            changes -= (columns.flatten().bincount((weights * changes).flatten()) / totals)[columns]
        return changes * weights.sqrt()

    def _evaluate_weights(self, weights: Weights) -> tuple[Tensor, Tensor]:
        """Return the sample's losses and outputs. The first call selects the logits' columns."""
        outputs: list[Tensor] = []

        def record_logits(logits: Tensor, labels: Tensor) -> Tensor:
            rows = logits[(labels >= 0) & (labels < logits.shape[1])]  # Not `ignore_index`.
            if len(outputs) == len(self._columns):
                ranks = torch.arange(_COLUMN_COUNT) % rows.shape[1]
                self._columns.append(rows.topk(int(ranks.max()) + 1).indices.cpu()[:, ranks])
            outputs.append(rows.gather(1, self._columns[len(outputs)].to(rows.device)).cpu())
            return logits

        compute_losses = transform_logits(self.gradient.compute_losses, record_logits)
        masks = torch.Generator().manual_seed(self._seed)
        results = self._runner.map_batches(
            weights,
            self._runner.load_batches(self._secret_data, self._indices),
            lambda model, batch: compute_losses(model, batch, masks),
        )
        losses = torch.cat(results).double()
        return losses, torch.cat(outputs).double() if outputs else losses[:, None]


def _find_middle_boundary(manifest: Manifest) -> int:
    """Return the start of the matrix that best halves the parameters, or 0 with one matrix."""
    specs, slices = manifest.get_specs(TensorRole.PARAMETER), manifest.parameter_slices
    starts = sorted(slices[spec.name].start for spec in specs if len(spec.shape) > 1)
    return min(starts[1:], key=lambda item: abs(2 * item - manifest.parameter_count), default=0)


def _load_basis(
    history: DeltaHistory, sketch: FloatArray, signature: bytes, parent_version: int
) -> list[FloatArray]:
    """Return the directions of the recent and the undone deltas, and the sums of older ones.

    Other powers of the metric count for the newest deltas, and where they correlate with `sketch`.
    """
    recent = history.list_recent_versions(parent_version)
    versions = sorted({*recent, *history.find_nearest_undone(signature, parent_version)})
    min_product = _MIN_SKETCH_DEVIATIONS * _compute_norm(sketch) / math.sqrt(len(sketch))
    related = [
        (product, row)
        for power in filter(None, METRIC_POWERS)
        for version, row in history.load_directions(versions, power).items()
        if (product := abs(float(row @ sketch))) > min_product
        or version in recent[:_RECENT_VERSION_COUNT]
    ]
    related.sort(key=lambda item: -item[0])
    return [
        *history.load_directions(versions, 0.0).values(),
        *history.load_older_directions(parent_version),
        *(row for _, row in related[: min(history.max_basis_size, _MAX_RELATED_COUNT)]),
    ]


def _project_on_span(rows: list[FloatArray], sketch: FloatArray) -> FloatArray:
    basis = np.array(rows, np.float32).reshape(-1, len(sketch))
    gram = basis @ basis.T + _RIDGE * np.eye(len(basis))
    projection: FloatArray = np.linalg.solve(gram, basis @ sketch).astype(np.float32) @ basis
    return projection


def _compute_norm(vector: FloatArray) -> float:
    return float(np.linalg.norm(vector))


def _round_percent(ratio: float) -> int:
    """Round to a logarithmic scale, which bounds what `ratio` reveals of the secret examples."""
    steps = round(_STEPS_PER_DOUBLING * math.log2(min(max(ratio, 0.01), 1e4)))
    return round(100 * math.pow(2, steps / _STEPS_PER_DOUBLING))
