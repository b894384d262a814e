"""Keeps the steps for a turn's minimum of examples within `turn_timeout_ms`."""

import math
from pathlib import Path
from typing import Literal

import msgspec

from mirelay.contributor.work import MIN_EXAMPLE_COUNT, REQUIRED_STEP_MARGIN
from mirelay.operator.configuration.specification import NetworkSpecification
from mirelay.protocol.config_files import ConfigError
from mirelay.protocol.network import Parameters, RecipeRecord
from mirelay.protocol.types import Message, Natural
from mirelay.storage.files import write_file_atomically
from mirelay.tasks.task import TrainingRecipe
from mirelay.tasks.training.recipe import decode_recipe
from mirelay.validation.public_limits import decode_limits

MINIMUM_TURN_FILE = "minimum-turn.json"
_SLOW_MACHINE_RATIO = 4  # The default timeout admits steps this much slower than the operator's.


class _MinimumTurn(Message, frozen=True, kw_only=True):
    format_version: Literal[1] = 1
    duration_ms: Natural


def extend_turn_timeout(parameters: Parameters, minimum_turn_ms: int) -> Parameters:
    """Return `parameters` with a `turn_timeout_ms` that admits slower machines too."""
    timeout_ms = max(parameters.turn_timeout_ms, _SLOW_MACHINE_RATIO * minimum_turn_ms)
    return msgspec.structs.replace(parameters, turn_timeout_ms=timeout_ms)


def fit_earlier_timeout(
    parameters: Parameters, record: RecipeRecord, genesis_turn_ms: int = 0
) -> Parameters:
    """Extend the timeout of a network from before `MIN_EXAMPLE_COUNT` applied to each turn.

    The operator's machine runs the calibrated steps in `turn_duration_ms`, or in `genesis_turn_ms`
    if the former was lowered. The timeout stays if a machine of half that speed can reach the
    minimum. A task's own `min_example_count` already applied in the earlier releases.
    """
    calibrated_ms = max(parameters.turn_duration_ms, genesis_turn_ms)
    try:
        recipe = decode_recipe(record.recipe_json) if record.recipe_json else TrainingRecipe()
        step_ms = calibrated_ms / decode_limits(record.calibration_json).step_count
    except ValueError:  # No contributor can train under such a record.
        return parameters
    further_step_count = math.ceil(MIN_EXAMPLE_COUNT / recipe.batch_size) - 1
    minimum_turn_ms = math.ceil(REQUIRED_STEP_MARGIN * further_step_count * step_ms)
    if 2 * minimum_turn_ms <= parameters.turn_timeout_ms:
        return parameters
    return extend_turn_timeout(parameters, minimum_turn_ms)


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
            "minimum of examples (100, or the task's min_example_count), which exceeds "
            f"turn_timeout_ms={parameters.turn_timeout_ms}. Machines that are up to "
            f"{_SLOW_MACHINE_RATIO} times slower need turn_timeout_ms="
            f"{extend_turn_timeout(parameters, minimum_turn_ms).turn_timeout_ms}."
        )


def save_minimum_turn_ms(directory: Path, minimum_turn_ms: int) -> None:
    """A minimum of one step needs no file."""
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
        raise ConfigError(f"{path} is invalid: {error}. Delete it.") from error
