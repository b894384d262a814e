"""The inputs of a turn's computation. Importing this module does not import torch."""

from __future__ import annotations

import threading
from collections.abc import Callable, Sequence
from concurrent.futures import Future
from dataclasses import dataclass
from enum import StrEnum
from pathlib import Path
from typing import TYPE_CHECKING

from mirelay.tasks.task import Dataset, Indices
from mirelay.validation.calibration import Calibration
from mirelay.weights.model_weights import Weights

if TYPE_CHECKING:
    from mirelay.tasks.runner import ModelRunner


class InsufficientDataError(ValueError):
    """The dataset has too few unused examples for a turn."""


class Milestone(StrEnum):
    """The points that a turn's weights pass on their way to the next turn, in order."""

    ENCODED = "encoded"
    UPLOADED = "uploaded"
    CHECKED = "checked"
    SUBMITTED = "submitted"
    ANNOUNCED = "announced"  # A successor learns that she can obtain them.
    DOWNLOADED = "downloaded"
    APPLIED = "applied"
    ASSIGNED = "assigned"


MilestoneObserver = Callable[[Milestone, str], None]  # Also receives the hash of the weights.


@dataclass(frozen=True)
class Parent:
    """Weights that a turn can start from: a version, or a submission that awaits the gate."""

    weights_hash: str
    recent_versions: Sequence[Weights]  # Oldest first, and read-only. The last is the parent.

    @property
    def weights(self) -> Weights:
        return self.recent_versions[-1]


@dataclass(frozen=True)
class TrainingInput:
    # Unresolved while the training is provisional, and None if it never becomes a turn.
    turn_id: Future[int | None]
    runner: ModelRunner
    recent_versions: Sequence[Weights]  # Oldest first, and read-only. The last is the parent.
    dataset: Dataset
    indices: Indices  # Unused examples, enough for a full turn.
    public_data: Dataset
    calibration: Calibration
    time_limit_s: float
    seed: int
    stop_event: threading.Event  # Set when the training is to return after its current step.
    on_start: Callable[[], None]  # Call it just before the first step.
    # Call it with the progress after each step. It counts the used examples, and raises once the
    # training is discarded.
    on_step: Callable[[float], None]
    # Call it between steps. If a segment is due, it encodes what its argument returns.
    stream_weights: Callable[[Callable[[], Weights]], None]


def train_weights(inputs: TrainingInput) -> Weights:
    """Train a turn by the task's recipe."""

    def finish_step(progress: float) -> None:
        inputs.on_step(progress)
        inputs.stream_weights(inputs.runner.get_live_weights)

    return inputs.runner.train_turn(
        inputs.recent_versions[-1],
        inputs.dataset,
        inputs.indices,
        step_count=inputs.calibration.step_count,
        time_limit_s=inputs.time_limit_s,
        seed=inputs.seed,
        on_start=inputs.on_start,
        on_step=finish_step,
        stop_event=inputs.stop_event,
    ).weights


@dataclass(frozen=True, kw_only=True)
class WorkOptions:
    """The fields after `max_cache_bytes` exist for simulations and tests."""

    data_path: Path
    trusted_task: str | None = None  # The file or the import path of a task that is not built in.
    max_cache_bytes: int | None = None  # Limits the directory of downloaded weights.
    create_weights: Callable[[TrainingInput], Weights] = train_weights  # Runs in a thread.
    on_milestone: MilestoneObserver = lambda milestone, weights_hash: None
    on_scaling: Callable[[float], None] = lambda scale: None  # The self-check scaled a delta down.
    recent_version_count: int = 1
    is_self_check_enabled: bool = True
    seed: int = 0  # Selects the order of the examples, and the randomness of training.
