"""The computation of a turn. Importing this module imports torch, and every call blocks."""

import math
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from mirelay.contributor.submission import EncodedTurn
from mirelay.contributor.work import InsufficientDataError, TrainingInput, WorkOptions
from mirelay.protocol.network import Genesis
from mirelay.validation.network_task import load_network_task
from mirelay.validation.self_check import prepare_submission
from mirelay.weights.model_weights import Weights
from mirelay.weights.segment import SegmentError


@dataclass(frozen=True)
class TurnResult:
    encoded: EncodedTurn | None  # None if the turn must not be submitted.
    message: str
    step_count: int
    used_example_count: int
    training_s: float


class Trainer:
    """Not thread-safe. The examples have one fixed order, so a count records which were used."""

    def __init__(self, genesis: Genesis, options: WorkOptions, public_data_path: Path) -> None:
        self._genesis = genesis
        self._options = options
        self._runner, self.calibration = load_network_task(genesis.task)
        self._public_data = self._runner.task.load_dataset(public_data_path)
        self._dataset = self._runner.task.load_dataset(options.data_path)
        self.fingerprint = self._dataset.compute_fingerprint()
        self.example_count = len(self._dataset)
        self.required_count = self._runner.count_required_examples(self.calibration.step_count)
        self._seed = [int(self.fingerprint, 16), options.seed]
        self._order = np.random.default_rng(self._seed).permutation(self.example_count)

    def check_unused_examples(self, used_count: int) -> None:
        if self.example_count - used_count < self.required_count:
            raise InsufficientDataError(
                f"{self._options.data_path} has {self.example_count - used_count} unused examples "
                f"of {self.example_count}, and a turn needs {self.required_count}. A turn on used "
                "examples risks the deposit, so continue with new data."
            )

    def warm_up(self) -> None:
        """Run one step, so that lazy imports and allocations do not use the time of a turn."""
        weights = self._runner.create_initial_weights(0)
        self._runner.train_turn(
            weights, self._dataset, self._order, step_count=1, time_limit_s=math.inf, seed=0
        )

    def compute_turn(
        self,
        turn_id: int,
        parent_hash: str,
        recent_versions: Sequence[Weights],
        used_count: int,
        time_limit_s: float,
        on_progress: Callable[[float], None],
    ) -> TurnResult:
        """Train, encode and check a turn. `on_progress` may raise to cancel it."""
        random_generator = np.random.default_rng([*self._seed, turn_id])
        step_count = 0

        def on_step(progress: float) -> None:
            nonlocal step_count
            step_count += 1
            on_progress(progress)

        inputs = TrainingInput(
            turn_id=turn_id,
            runner=self._runner,
            recent_versions=recent_versions,
            dataset=self._dataset,
            indices=self._order[used_count : used_count + self.required_count],
            public_data=self._public_data,
            calibration=self.calibration,
            time_limit_s=time_limit_s,
            seed=int(random_generator.integers(1 << 62)),
            on_step=on_step,
        )
        start_time = time.monotonic()
        trained = self._options.create_weights(inputs)
        training_s = time.monotonic() - start_time
        encoded, message = self._encode_turn(inputs, parent_hash, trained, random_generator)
        read_count = step_count * self._runner.task.recipe.batch_size
        return TurnResult(
            encoded, message, step_count, min(read_count, self.required_count), training_s
        )

    def _encode_turn(
        self,
        inputs: TrainingInput,
        parent_hash: str,
        trained: Weights,
        random_generator: np.random.Generator,
    ) -> tuple[EncodedTurn | None, str]:
        parent = inputs.recent_versions[-1]
        bits_per_parameter = self._genesis.parameters.bits_per_parameter

        def encode(weights: Weights) -> tuple[list[bytes], Weights]:
            return self._options.encode_turn(
                parent, parent_hash, inputs.turn_id, weights, bits_per_parameter
            )

        try:
            if self._options.is_self_check_enabled:
                segments, child, check = prepare_submission(
                    self._runner,
                    self.calibration,
                    self._public_data,
                    parent,
                    trained,
                    encode,
                    random_generator,
                )
                if not check.should_submit:
                    return None, check.message
                message = check.message
            else:
                segments, child = encode(trained)
                message = "The self-check is disabled."
        except SegmentError as error:
            return None, f"The trained weights cannot be encoded: {error}."
        return EncodedTurn(inputs.turn_id, tuple(segments), child.compute_hash()), message
