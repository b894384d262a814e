"""Whether a set of parameters is safe (journal/operator-commands.md).

The operator's commands apply these checks, and the ledger does not. They can therefore change
without invalidating a recorded ledger, and simulations can explore unsafe values.
"""

from collections.abc import Iterator

from msgspec.structs import asdict

from mirelay.protocol.config_files import ConfigError
from mirelay.protocol.network import CLIENT_VERSION, MIN_DEFAULT_SLOT_MS, Parameters

_MIN_LEASE_MS = 1000  # Four heartbeats, each with a round trip to another continent.
_MIN_SLOT_MS = 500  # For the round trips of the upload and of the submission.
_MIN_GATE_TIMEOUT_MS = 2000  # For a job poll, the download of the segments and a commit.
_MAX_DURATION_MS = 10**12  # 31 years. Deadlines are sums, and must stay exact in a double.


def check_parameter_rules(parameters: Parameters) -> None:
    """Refuse the values that are unsafe for every model."""
    if violations := [
        *_list_incentive_violations(parameters),
        *_list_liveness_violations(parameters),
    ]:
        raise ConfigError(" ".join(violations))


def check_gate_timeout(parameters: Parameters) -> None:
    """The calibration sizes one evaluation to 0.3 intervals, and a gate can need three."""
    min_timeout_ms = max(_MIN_GATE_TIMEOUT_MS, 2 * parameters.interval_ms)
    if parameters.gate_timeout_ms < min_timeout_ms:
        raise ConfigError(
            f"Honest turns are voided: gate_timeout_ms={parameters.gate_timeout_ms} must be at "
            f"least {min_timeout_ms} for turn_duration_ms={parameters.turn_duration_ms} and "
            f"pipeline_depth={parameters.pipeline_depth}."
        )


def check_upload_size(parameters: Parameters, turn_bytes: int) -> None:
    if parameters.max_upload_bytes < turn_bytes:
        raise ConfigError(
            f"An upload cannot fit: max_upload_bytes={parameters.max_upload_bytes} is below the "
            f"{turn_bytes} bytes of one turn at "
            f"centibits_per_parameter={parameters.centibits_per_parameter}."
        )


def compute_default_slot_ms(parameters: Parameters, uplink_mbit_s: float) -> int:
    upload_ms = _compute_upload_ms(parameters.max_upload_bytes, uplink_mbit_s)
    return max(
        parameters.interval_ms, min(upload_ms, parameters.turn_timeout_ms), MIN_DEFAULT_SLOT_MS
    )


def check_upload_time(parameters: Parameters, turn_bytes: int, uplink_mbit_s: float) -> None:
    if parameters.slot_ms < (upload_ms := _compute_upload_ms(turn_bytes, uplink_mbit_s)):
        raise ConfigError(
            f"An upload cannot fit: {turn_bytes} bytes take {upload_ms} ms at "
            f"uplink_mbit_s={uplink_mbit_s:g}, which exceeds slot_ms={parameters.slot_ms}."
        )


def _compute_upload_ms(byte_count: int, uplink_mbit_s: float) -> int:
    return round(byte_count * 8 / (uplink_mbit_s * 1000))


def _list_incentive_violations(parameters: Parameters) -> Iterator[str]:
    """A cheat that passes the gate every second time must not gain, however the others end."""
    reward = parameters.max_reward
    if parameters.deposit <= reward:
        yield (
            f"Cheating pays: deposit={parameters.deposit}, which a rejected cheat loses, must "
            f"exceed max_reward={reward}."
        )
    if parameters.window_ms < parameters.turn_duration_ms:
        yield (
            f"A backdoor pays: window_ms={parameters.window_ms} must be at least turn_duration_ms="
            f"{parameters.turn_duration_ms}, to leave time for a challenge."
        )


def _list_liveness_violations(parameters: Parameters) -> Iterator[str]:
    for name, value in asdict(parameters).items():
        if name.endswith("_ms") and value > _MAX_DURATION_MS:
            yield f"Deadlines overflow: {name}={value} must be at most {_MAX_DURATION_MS}."
    if parameters.lease_ms < _MIN_LEASE_MS:
        yield (
            f"Honest turns expire: lease_ms={parameters.lease_ms} must be at least {_MIN_LEASE_MS}."
        )
    if parameters.slot_ms < _MIN_SLOT_MS:
        yield (
            f"Honest turns miss their slot: slot_ms={parameters.slot_ms} must be at least "
            f"{_MIN_SLOT_MS}."
        )
    if parameters.min_client_version > CLIENT_VERSION:
        yield (
            f"No client qualifies: min_client_version={parameters.min_client_version} exceeds "
            f"{CLIENT_VERSION}, the client version of this release."
        )
