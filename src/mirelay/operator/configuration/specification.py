"""The operator's description of a new network, and the ledger parameters derived from it."""

import ipaddress
import re
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Annotated, Any, Literal

import msgspec
from msgspec import Meta
from yarl import URL

from mirelay.operator.configuration.parameter_rules import compute_default_slot_ms
from mirelay.protocol.config_files import ConfigError, check_keys, format_misplaced_key
from mirelay.protocol.network import DEFAULT_PIPELINE_DEPTH, REPLICA_COUNTS, Parameters
from mirelay.protocol.node_config import MetricsAddress
from mirelay.protocol.types import Message, Natural, Positive

LOOPBACK_HOST = "127.0.0.1"
MAX_VALIDATOR_COUNT = 64
MAX_CERTIFICATE_DAYS = 36_500
_NOMINAL_TURN_S = 60.0  # Applies until `derive_handoff_budget` knows the model.
_INITIAL_TRAINING_TURN_COUNT = 20
_WARMUP_TURN_COUNT = 6  # Turns from random weights are unlike all later ones.
_MAX_DEFAULT_INITIAL_TRAINING_S = 1800

CertificateDays = Annotated[int, Meta(ge=1, le=MAX_CERTIFICATE_DAYS)]
TrainingSeconds = Annotated[float, Meta(ge=0, le=30 * 86_400)]
_Port = Annotated[int, Meta(ge=1, le=65535)]
_HOST_NAME_PATTERN = re.compile(r"[a-z0-9-]{1,63}(\.[a-z0-9-]{1,63})*", re.IGNORECASE | re.ASCII)


class ReplicaSpecification(Message, frozen=True, kw_only=True):
    host: str = LOOPBACK_HOST  # The DNS name or IP address that clients and peers connect to.
    bind_host: str | None = None  # The interface to listen on. Default: `host`.
    port: _Port
    internal_port: _Port

    def __post_init__(self) -> None:
        _check_host("host", self.host)
        if self.bind_host is not None:
            _check_host("bind_host", self.bind_host)
        if self.host in ("0.0.0.0", "::"):
            raise ValueError(f"host={self.host!r} is not reachable; use it as bind_host instead")

    @property
    def url(self) -> str:
        return self._format_url(self.port)

    @property
    def internal_url(self) -> str:
        return self._format_url(self.internal_port)

    def _format_url(self, port: int) -> str:
        return (
            f"https://[{self.host}]:{port}" if ":" in self.host else f"https://{self.host}:{port}"
        )


def _list_local_replicas() -> tuple[ReplicaSpecification, ...]:
    return tuple(
        ReplicaSpecification(port=7400 + index, internal_port=7500 + index) for index in range(3)
    )


class NetworkSpecification(Message, frozen=True, kw_only=True):
    """The input of `network init`. Paths in a file are relative to that file."""

    format_version: Literal[1] = 1
    name: Annotated[str, Meta(min_length=1, max_length=100)] = "mirelay"
    task: str = ""  # Default: the built-in task for the pretrained model.
    task_file: Path | None = None  # Defines a custom task, which `task` then names.
    # A safetensors file, or a timm or transformers model's directory. Default: random weights.
    checkpoint: Path | None = None
    pretrained_model: str | None = None  # Such a directory's name on the Hugging Face Hub.
    task_options: dict[str, Any] = msgspec.field(default_factory=dict)
    training_data: Path  # Trains version 0. It is not distributed.
    secret_data: Path  # Copied to every validator.
    public_data: Path | None = None  # Ignored with a warning: a network publishes no examples.
    turn_seconds: Annotated[float, Meta(ge=0.01, le=86_400)] | None = None  # Default: derived.
    step_count: Positive | None = None  # Of a full turn. Default: fill `turn_seconds`.
    initial_training_seconds: TrainingSeconds | None = None
    seed: Natural = 0
    replicas: tuple[ReplicaSpecification, ...] = msgspec.field(default_factory=_list_local_replicas)
    validator_count: Annotated[int, Meta(ge=1, le=MAX_VALIDATOR_COUNT)] | None = None
    validator_metrics: MetricsAddress | None = None  # The same address for every validator.
    pool_funding: Natural = 0
    uplink_mbit_s: Annotated[float, Meta(ge=0.01, le=1e6)] = 20.0  # Of the slowest contributor.
    # Gives the processes' certificates a lifetime. Off by default, because a wrong clock or a
    # missed renewal then stops the network. Set it if a policy requires expiry
    # (journal/certificate-validity.md).
    certificate_days: CertificateDays | None = None
    recipe: dict[str, Any] = msgspec.field(default_factory=dict)  # Fields of `RecipeSettings`.
    # Fields of `Parameters`.
    parameters: dict[str, int | bool | str] = msgspec.field(default_factory=dict)

    def __post_init__(self) -> None:
        if not (
            self.task
            or self.pretrained_model
            or (self.checkpoint and not self.checkpoint.is_file())
        ):
            raise ValueError(
                "`task` is required, unless the specification names a pretrained model"
            )
        if len(self.replicas) not in REPLICA_COUNTS:
            raise ValueError(
                f"replicas has {len(self.replicas)} entries, expected one of {REPLICA_COUNTS}"
            )
        check_distinct_ports(self.replicas)
        for replica in self.replicas:
            check_host_encoding(replica.host)
        if self.pretrained_model is not None:
            if self.checkpoint is not None:
                raise ValueError("checkpoint and pretrained_model are mutually exclusive")
            if not re.fullmatch(r"\w[\w.-]*/[\w.-]+(@[\w./-]+)?", self.pretrained_model.strip()):
                raise ValueError(
                    f"pretrained_model={self.pretrained_model!r} is not of the form OWNER/NAME "
                    "or OWNER/NAME@REVISION, such as 'timm/resnet18.a1_in1k'; for a local "
                    "directory, set checkpoint"
                )
        for key in self.parameters.keys() & set(self.__struct_fields__):
            raise ConfigError(format_misplaced_key("parameters.", key))
        check_keys(self.parameters, Parameters, "parameters.")
        self.create_uncalibrated_parameters()

    def get_validator_count(self) -> int:
        return self.validator_count or len(self.replicas)

    def count_initial_steps(
        self, turn_step_count: int, derived_turn_s: float = _NOMINAL_TURN_S
    ) -> int:
        """Convert `initial_training_seconds` to steps, so that load cannot change version 0."""
        turn_s = self.turn_seconds or derived_turn_s
        if (seconds := self.initial_training_seconds) is None:
            seconds = min(_INITIAL_TRAINING_TURN_COUNT * turn_s, _MAX_DEFAULT_INITIAL_TRAINING_S)
        step_count = round(turn_step_count * seconds / turn_s)
        if self.checkpoint is not None:
            return max(step_count, int(seconds > 0))
        return step_count or _WARMUP_TURN_COUNT * turn_step_count

    def check_data_paths(self) -> None:
        """Refuse missing data, and secret data that is also used for another purpose."""
        for key in ("training_data", "secret_data", "checkpoint"):
            if (path := getattr(self, key)) and not path.exists():
                raise ConfigError(f"{key} does not exist: {path}")
        if self.secret_data.samefile(self.training_data):
            raise ConfigError(
                f"secret_data and training_data are the same file: {self.secret_data}"
            )

    def create_uncalibrated_parameters(self) -> Parameters:
        """Validate the overrides, with placeholders for the values that calibration provides."""
        return self.create_parameters(max_upload_bytes=1)

    def create_parameters(self, *, max_upload_bytes: int) -> Parameters:
        """Combine the calibrated values, the derived durations and the overrides."""
        turn_ms = self.parameters.get("turn_duration_ms")
        if not isinstance(turn_ms, int):  # The conversion below refuses another type.
            turn_ms = round((self.turn_seconds or _NOMINAL_TURN_S) * 1000)
        depth = self.parameters.get("pipeline_depth")
        if not isinstance(depth, int) or depth < 1:
            depth = DEFAULT_PIPELINE_DEPTH
        fields = {
            **derive_durations(turn_ms, depth),
            "max_upload_bytes": max_upload_bytes,
            **self.parameters,
        }
        try:
            parameters = msgspec.convert(fields, Parameters)
        except msgspec.ValidationError as error:
            raise ValueError(f"parameters is invalid: {error}") from error
        if "slot_ms" in self.parameters:
            return parameters
        slot_ms = compute_default_slot_ms(parameters, self.uplink_mbit_s)
        return msgspec.structs.replace(parameters, slot_ms=slot_ms)


def check_distinct_ports(replicas: Sequence[ReplicaSpecification]) -> None:
    keys_by_address: dict[tuple[str, int], str] = {}
    for index, replica in enumerate(replicas):
        host = LOOPBACK_HOST if replica.host.lower() == "localhost" else replica.host.lower()
        for name, port in (("port", replica.port), ("internal_port", replica.internal_port)):
            key = f"replicas[{index}].{name}"
            first_key = keys_by_address.setdefault((host, port), key)
            if first_key != key:
                raise ValueError(f"{key}={port} duplicates {first_key} on host {host}")


def derive_durations(turn_ms: int, pipeline_depth: int) -> Mapping[str, int]:
    # The constant terms are slack for process start-up and overloaded machines, which does not
    # shrink with the turn.
    # 10 s outlast two requests that time out, on a busy laptop or a new wireless network.
    lease_ms = max(3000, min(turn_ms // 2, 10_000), turn_ms // 18)
    return {
        "turn_duration_ms": turn_ms,
        "turn_timeout_ms": turn_ms + max(lease_ms + 1000, turn_ms // pipeline_depth),
        "lease_ms": lease_ms,
        "gate_timeout_ms": 3 * turn_ms + 60_000,
        "window_ms": 5 * turn_ms,
    }


def check_host_encoding(host: str) -> None:
    """Only for new addresses: one that the ledger already has must remain replaceable."""
    try:
        URL.build(host=host).human_repr()
    except UnicodeError as error:
        raise ValueError(f"host={host!r} has an invalid `xn--` label: {error}") from None


def _check_host(key: str, host: str) -> None:
    if _HOST_NAME_PATTERN.fullmatch(host):
        return
    try:
        ipaddress.ip_address(host)
    except ValueError:
        raise ValueError(f"{key}={host!r} is not a DNS name or an IP address") from None
