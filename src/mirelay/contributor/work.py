"""The inputs of a turn's computation. Importing this module does not import torch."""

from __future__ import annotations

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import TYPE_CHECKING

from mirelay.tasks.task import Dataset, Indices
from mirelay.validation.calibration import Calibration
from mirelay.weights.model_weights import Weights
from mirelay.weights.segment import encode_turn

if TYPE_CHECKING:
    from mirelay.tasks.runner import ModelRunner


class InsufficientDataError(ValueError):
    """The dataset has too few unused examples for a turn."""


@dataclass(frozen=True)
class TrainingInput:
    turn_id: int
    runner: ModelRunner
    recent_versions: Sequence[Weights]  # Oldest first, and read-only. The last is the parent.
    dataset: Dataset
    indices: Indices  # Unused examples, enough for a full turn.
    public_data: Dataset
    calibration: Calibration
    time_limit_s: float
    seed: int
    # Call it with the progress after each step. It counts the used examples, and raises once the
    # turn is closed.
    on_step: Callable[[float], None]


def train_weights(inputs: TrainingInput) -> Weights:
    """Train a turn by the task's recipe."""
    return inputs.runner.train_turn(
        inputs.recent_versions[-1],
        inputs.dataset,
        inputs.indices,
        step_count=inputs.calibration.step_count,
        time_limit_s=inputs.time_limit_s,
        seed=inputs.seed,
        on_step=inputs.on_step,
    ).weights


@dataclass(frozen=True, kw_only=True)
class WorkOptions:
    """The fields after `trusted_task` exist for simulations and tests."""

    data_path: Path
    trusted_task: str | None = None  # Permits a task that is not built in, by its import path.
    create_weights: Callable[[TrainingInput], Weights] = train_weights  # Runs in a thread.
    encode_turn: Callable[[Weights, str, int, Weights, float], tuple[list[bytes], Weights]] = (
        encode_turn
    )
    recent_version_count: int = 1
    is_self_check_enabled: bool = True
    seed: int = 0  # Selects the order of the examples, and the randomness of training.
