"""Derives a network's thresholds from warm-up turns on the operator's data.

The warm-up is short and its data is usually balanced, so each threshold has a margin for skewed
data, slow machines and later training. journal/gate.md has the measurements behind the margins.
"""

import math
import statistics
from collections.abc import Callable, Sequence
from dataclasses import dataclass

import msgspec
import numpy as np

from mirelay.tasks.example_ids import count_shared_examples
from mirelay.tasks.runner import ModelRunner
from mirelay.tasks.task import Dataset, MatchedDataTask
from mirelay.validation.calibration import Calibration, Interval
from mirelay.validation.evaluator import Estimate, Evaluator
from mirelay.validation.failures import CheckFailedError
from mirelay.validation.history import History
from mirelay.validation.residual import compute_residual
from mirelay.validation.slope import SlopeProbe
from mirelay.validation.weight_checks import (
    compute_buffer_changes,
    compute_delta_norm,
    compute_scale_changes,
    compute_tensor_norms,
)
from mirelay.weights.manifest import TensorRole, TensorSpec
from mirelay.weights.model_weights import Weights
from mirelay.weights.segment import encode_turn

MIN_SECRET_EXAMPLE_COUNT = 4096
MIN_PUBLIC_EXAMPLE_COUNT = 256

# Large enough for every check, and small enough that training on it is detected.
RECOMMENDED_PUBLIC_EXAMPLE_COUNT = 2048

# The first turns from random weights are unlike all later ones, so they are not measured.
_UNMEASURED_TURN_COUNT = 4
_MEASURED_TURN_COUNT = 4
_TURN_COUNT = _UNMEASURED_TURN_COUNT + _MEASURED_TURN_COUNT + 1
_SHORT_TURN_DIVISOR = 3
_MAX_STEP_COUNT = 10_000
_HARM_EXAMPLE_COUNT = 256
_SLOPE_EXAMPLE_COUNT = 1024
_MIN_REFERENCE_EFFECT = 0.1

# The warm-up has one distribution, so it cannot show how alike the turns on a narrow one are.
_MIN_SHIFTED_SPAN_SHARE_LIMIT = 0.75


class CalibrationError(ValueError):
    """The task, its data or the turn length cannot support a gate."""


@dataclass(frozen=True)
class _Measurement:
    norm: float
    tensor_norms: dict[str, float]
    scale_changes: dict[str, tuple[float, float]]
    buffer_changes: dict[str, float]
    span_share: float
    harm: Estimate
    effect: float
    sensitivity: float


def calibrate(
    runner: ModelRunner,
    *,
    training_data: Dataset,
    secret_data: Dataset,
    public_data: Dataset,
    turn_seconds: float,
    bits_per_parameter: float,
    seed: int,
    step_count: int | None = None,
    initial_weights: Weights | None = None,
    on_progress: Callable[[float], None] | None = None,
) -> tuple[Weights, Calibration]:
    """Train a new model for about nine turns, and return it with thresholds for later turns.

    Without `step_count`, a turn has as many steps as this machine runs in `turn_seconds`. With
    it, the result does not depend on timing. `on_progress` receives the finished share of turns.
    """
    _check_datasets(training_data, secret_data, public_data)
    trainer = _WarmupTrainer(runner, training_data, bits_per_parameter, seed, on_progress)
    weights = initial_weights or runner.create_initial_weights(seed)
    limits = (_MAX_STEP_COUNT, turn_seconds) if step_count is None else (step_count, math.inf)
    # The first turn of a process is slow, and other load can slow any single one, so the median of
    # the next three sets step_count (journal/step-speed.md).
    weights, _ = trainer.train_turn(weights, *limits)
    timed_counts = []
    for _ in range(_UNMEASURED_TURN_COUNT - 1):
        weights, timed_count = trainer.train_turn(weights, *limits)
        timed_counts.append(timed_count)
        _check_example_count(runner, training_data, statistics.median_low(timed_counts))
    step_count = statistics.median_low(timed_counts)

    evaluator = Evaluator(runner, np.random.default_rng([seed, 1]))
    history = History(weights)
    full_turns = []
    for _ in range(_MEASURED_TURN_COUNT):
        weights, _ = trainer.train_turn(history.head, step_count)
        full_turns.append(_measure_turn(evaluator, secret_data, history, weights))
        history = history.create_successor(weights)
    short_child, _ = trainer.train_turn(weights, math.ceil(step_count / _SHORT_TURN_DIVISOR))
    short_turn = _measure_turn(evaluator, secret_data, history, short_child)
    calibration = _derive_calibration(weights, step_count, full_turns, short_turn)
    if not (isinstance(runner.task, MatchedDataTask) and runner.task.has_matched_data):
        max_span_share = max(calibration.max_span_share, _MIN_SHIFTED_SPAN_SHARE_LIMIT)
        calibration = msgspec.structs.replace(
            calibration, max_span_share=max_span_share, can_anchor_reject=False
        )
    return weights, calibration


class _WarmupTrainer:
    """Trains turns through the codec, and reuses no example until all have been used."""

    def __init__(
        self,
        runner: ModelRunner,
        dataset: Dataset,
        bits_per_parameter: float,
        seed: int,
        on_progress: Callable[[float], None] | None,
    ) -> None:
        self._runner = runner
        self._dataset = dataset
        self._bits_per_parameter = bits_per_parameter
        self._on_progress = on_progress
        self._random_generator = np.random.default_rng([seed, 0])
        count = min(len(dataset), _TURN_COUNT * runner.count_required_examples(_MAX_STEP_COUNT))
        self._indices = self._random_generator.choice(len(dataset), count, replace=False)
        self._turn_count = 0

    def train_turn(
        self, parent: Weights, step_count: int, time_limit_s: float = math.inf
    ) -> tuple[Weights, int]:
        """Return the decoded weights and the number of steps that ran."""
        result = self._runner.train_turn(
            parent,
            self._dataset,
            self._indices[: self._runner.count_required_examples(step_count)],
            step_count=step_count,
            time_limit_s=time_limit_s,
            seed=int(self._random_generator.integers(1 << 62)),
        )
        self._indices = np.roll(self._indices, -result.used_example_count)
        self._turn_count += 1
        if not np.isfinite(result.weights.parameters).all():
            raise CalibrationError(
                f"warm-up turn {self._turn_count} produced NaN or infinity; "
                "lower the learning rate or check training_data"
            )
        _, child = encode_turn(
            parent,
            parent.compute_hash(),
            self._turn_count,
            result.weights,
            self._bits_per_parameter,
        )
        if self._on_progress is not None:
            self._on_progress(self._turn_count / _TURN_COUNT)
        return child, result.step_count


def _check_example_count(runner: ModelRunner, training_data: Dataset, step_count: int) -> None:
    if len(training_data) < (required_count := runner.count_required_examples(step_count)):
        raise CalibrationError(
            f"training_data has {len(training_data)} examples, but one turn of {step_count} "
            f"steps needs {required_count}; add examples, or set a lower step_count"
        )


def _check_datasets(training_data: Dataset, secret_data: Dataset, public_data: Dataset) -> None:
    for name, dataset, min_count in (
        ("secret_data", secret_data, MIN_SECRET_EXAMPLE_COUNT),
        ("public_data", public_data, MIN_PUBLIC_EXAMPLE_COUNT),
    ):
        if len(dataset) < min_count:
            raise CalibrationError(
                f"{name} has {len(dataset)} examples, expected at least {min_count}"
            )
    for name, dataset in (("training_data", training_data), ("public_data", public_data)):
        if count := count_shared_examples(dataset, secret_data):
            raise CalibrationError(f"secret_data and {name} share {count} examples")


def _measure_turn(
    evaluator: Evaluator, secret_data: Dataset, history: History, child: Weights
) -> _Measurement:
    parent = history.head
    residual = compute_residual(history, child)
    probe = SlopeProbe(evaluator, parent, residual.values)
    try:
        harm = evaluator.compute_estimate((child, parent), secret_data, _HARM_EXAMPLE_COUNT)
        slope = probe.measure_slope(secret_data, _SLOPE_EXAMPLE_COUNT)
    except CheckFailedError as failure:
        raise CalibrationError(f"cannot evaluate secret_data: {failure}") from failure
    return _Measurement(
        norm=compute_delta_norm(parent, child),
        tensor_norms=compute_tensor_norms(parent, child),
        scale_changes=compute_scale_changes(parent, child),
        buffer_changes=compute_buffer_changes(parent, child),
        span_share=residual.span_share,
        harm=harm,
        effect=slope.effect,
        sensitivity=slope.deviation / residual.norm if residual.norm else 0.0,
    )


def _derive_calibration(
    weights: Weights, step_count: int, full_turns: Sequence[_Measurement], short_turn: _Measurement
) -> Calibration:
    reference_effect = statistics.median(turn.effect for turn in full_turns)
    if reference_effect < _MIN_REFERENCE_EFFECT:
        raise CalibrationError(
            f"warm-up turns of {step_count} steps have effect size {reference_effect:.3f}, but "
            f"the gate needs {_MIN_REFERENCE_EFFECT}; lengthen the turns, "
            "or check that training_data and secret_data have the same distribution"
        )
    turns = [*full_turns, short_turn]
    # The spread of per-example loss changes is a unit of harm that suits any loss function.
    loss_deviation = statistics.median(turn.harm.deviation for turn in full_turns)
    typical_harm = max(0.0, statistics.median(turn.harm.mean for turn in full_turns))
    return Calibration(
        step_count=step_count,
        reference_effect=reference_effect,
        min_sensitivity=0.3 * statistics.median(turn.sensitivity for turn in full_turns),
        norm_range=Interval(0.25 * short_turn.norm, 1.5 * max(turn.norm for turn in turns)),
        max_tensor_norms={
            spec.name: _derive_tensor_norm_limit(spec, turns)
            for spec in weights.manifest.get_specs(TensorRole.PARAMETER)
        },
        scale_change_ranges={
            spec.name: _derive_scale_change_range(spec.name, turns)
            for spec in weights.manifest.get_specs(TensorRole.PARAMETER)
            if len(spec.shape) >= 2
        },
        max_buffer_changes={name: _derive_buffer_limit(name, turns) for name in weights.buffers},
        max_span_share=Interval(0.5, 0.85).clip_value(2 * max(turn.span_share for turn in turns)),
        max_harm=typical_harm + 0.4 * loss_deviation,
        max_group_harm=typical_harm + 2 * loss_deviation,
    )


def _derive_tensor_norm_limit(spec: TensorSpec, turns: Sequence[_Measurement]) -> float:
    """Vectors vary more with the shard than matrices, and the warm-up may miss a rare tensor."""
    factor = 2 if len(spec.shape) >= 2 else 4
    return max(max(factor * turn.tensor_norms[spec.name], 0.01 * turn.norm) for turn in turns)


def _derive_buffer_limit(name: str, turns: Sequence[_Measurement]) -> float:
    """A buffer that training leaves constant, such as a mask, must stay constant."""
    change = max(turn.buffer_changes[name] for turn in turns)
    return 1.25 * change + 1 if change else 0.0


def _derive_scale_change_range(name: str, turns: Sequence[_Measurement]) -> Interval:
    """Return a range that is tighter below zero, because only shrinking a layer does damage."""
    changes = [0.0, *(change for turn in turns for change in turn.scale_changes.get(name, ()))]
    low, high = min(changes), max(changes)
    return Interval(2 * low - 0.5 * high - 0.003, 3 * high + 0.03)
