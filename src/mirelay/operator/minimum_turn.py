"""Keeps the steps for the task's `min_example_count` within `turn_timeout_ms`."""

import math
from pathlib import Path
from typing import TYPE_CHECKING, Literal

import msgspec

from mirelay.operator.specification import NetworkSpecification
from mirelay.protocol.config_files import ConfigError
from mirelay.protocol.network import Parameters
from mirelay.protocol.types import Message, Natural
from mirelay.storage.files import write_file_atomically

if TYPE_CHECKING:
    from mirelay.tasks.recipe import RecipeSettings
    from mirelay.tasks.runner import ModelRunner
    from mirelay.tasks.task import Dataset
    from mirelay.weights.model_weights import Weights

MINIMUM_TURN_FILE = "minimum-turn.json"
_SLOW_MACHINE_RATIO = 4  # The default timeout admits steps this much slower than the operator's.
_TIMING_COUNT = 3  # Load only lengthens a timing, so the shortest one counts.


class _MinimumTurn(Message, frozen=True, kw_only=True):
    format_version: Literal[1] = 1
    duration_ms: Natural


def measure_minimum_turn_ms(
    runner: "ModelRunner",
    recipe: "RecipeSettings",
    weights: "Weights",
    dataset: "Dataset",
    parameters: Parameters,
) -> int:
    """Return what a contributor with this machine reserves for the required steps, or 0 for one."""
    # Imported here, because `network set` needs neither NumPy nor torch.
    import numpy as np

    from mirelay.contributor.work import REQUIRED_STEP_MARGIN, count_required_steps
    from mirelay.validation.warmup import WarmupTrainer

    if (step_count := count_required_steps(runner.task, recipe.batch_size)) == 1:
        return 0
    trainer = WarmupTrainer(
        runner,
        recipe,
        dataset,
        version=0,
        bits_per_parameter=parameters.bits_per_parameter,
        random_generator=np.random.default_rng(0),
    )
    turn_seconds = parameters.turn_duration_ms / 1000
    step_seconds = min(
        trainer.measure_step_seconds(weights, turn_seconds) for _ in range(_TIMING_COUNT)
    )
    return math.ceil(1000 * REQUIRED_STEP_MARGIN * step_count * step_seconds)


def extend_turn_timeout(parameters: Parameters, minimum_turn_ms: int) -> Parameters:
    """Return `parameters` with a `turn_timeout_ms` that admits slower machines too."""
    timeout_ms = max(parameters.turn_timeout_ms, _SLOW_MACHINE_RATIO * minimum_turn_ms)
    return msgspec.structs.replace(parameters, turn_timeout_ms=timeout_ms)


def fit_default_timeout(
    specification: NetworkSpecification, parameters: Parameters, minimum_turn_ms: int
) -> Parameters:
    """Extend the default `turn_timeout_ms`, or check the one that `specification` sets."""
    if "turn_timeout_ms" not in specification.parameters:
        return extend_turn_timeout(parameters, minimum_turn_ms)
    check_minimum_turn(parameters, minimum_turn_ms)
    return parameters


def check_minimum_turn(parameters: Parameters, minimum_turn_ms: int) -> None:
    if minimum_turn_ms > parameters.turn_timeout_ms:
        raise ConfigError(
            f"No turn can start: the operator's machine reserves {minimum_turn_ms} ms for the "
            "task's min_example_count, which exceeds "
            f"turn_timeout_ms={parameters.turn_timeout_ms}. Machines that are up to "
            f"{_SLOW_MACHINE_RATIO} times slower need turn_timeout_ms="
            f"{extend_turn_timeout(parameters, minimum_turn_ms).turn_timeout_ms}."
        )


def save_minimum_turn_ms(directory: Path, minimum_turn_ms: int) -> None:
    """A task without a minimum needs no file."""
    path = directory / MINIMUM_TURN_FILE
    if minimum_turn_ms or path.exists():
        write_file_atomically(path, msgspec.json.encode(_MinimumTurn(duration_ms=minimum_turn_ms)))


def load_minimum_turn_ms(directory: Path) -> int:
    """Return 0 without a file, as in the directory of an earlier release."""
    path = directory / MINIMUM_TURN_FILE
    try:
        return msgspec.json.decode(path.read_bytes(), type=_MinimumTurn).duration_ms
    except FileNotFoundError:
        return 0
    except (msgspec.DecodeError, UnicodeError) as error:
        raise ConfigError(
            f"{path} is invalid: {error}. Delete it, or run `mirelay network recalibrate`."
        ) from error
