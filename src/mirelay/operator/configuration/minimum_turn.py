"""Keeps the steps for the task's `min_example_count` within `turn_timeout_ms`."""

from pathlib import Path
from typing import Literal

import msgspec

from mirelay.operator.configuration.specification import NetworkSpecification
from mirelay.protocol.config_files import ConfigError
from mirelay.protocol.network import Parameters
from mirelay.protocol.types import Message, Natural
from mirelay.storage.files import write_file_atomically

MINIMUM_TURN_FILE = "minimum-turn.json"
_SLOW_MACHINE_RATIO = 4  # The default timeout admits steps this much slower than the operator's.


class _MinimumTurn(Message, frozen=True, kw_only=True):
    format_version: Literal[1] = 1
    duration_ms: Natural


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
        raise ConfigError(f"{path} is invalid: {error}. Delete it.") from error
