"""The settings of one run. Importing this module does not import torch."""

from collections.abc import Mapping
from typing import Annotated, Any, Literal

import msgspec
from msgspec import Meta

from mirelay.operator.configuration.specification import ReplicaSpecification
from mirelay.protocol.types import Message, Natural, Positive
from mirelay.simulation.baselines.settings import PooledSettings, ReferenceSettings, ThreadCount
from mirelay.simulation.data.settings import DatasetSettings
from mirelay.simulation.faults.settings import (
    SITE_NAMES,
    FaultSettings,
    NodeRole,
    Trigger,
    get_affected_roles,
)
from mirelay.simulation.performance.settings import LightClientSettings, LinkSettings, Spread
from mirelay.tasks.compute.backend_environment import AUTOMATIC, PRECISION_VARIABLE
from mirelay.tasks.compute.thread_environment import PASSIVE_WAIT, create_thread_environment

# Behaviors of an account. Every other behavior is the name of a weight strategy.
HONEST = "honest"
VANISH = "vanish"
LATE_SUBMISSION = "late-submission"
IDLE_HEARTBEATS = "idle-heartbeats"
STALL_AND_WITHDRAW = "stall-and-withdraw"
REPEATED_WITHDRAWAL = "repeated-withdrawal"
COPY_IN_FLIGHT = "copy-in-flight"
COPY_ACCEPTED = "copy-accepted"
SKIP_SELF_CHECK = "skip-self-check"
NEVER_DOWNLOAD = "never-download"
FALSE_HEAD = "false-head"
NEVER_READY = "never-ready"
SENIOR_READINESS = "senior-readiness"
TOGGLED_READINESS = "toggled-readiness"
SLOW_UPLOAD = "slow-upload"
FAST_MEMBER = "fast-member"
DELAYING_MEMBER = "delaying-member"
SLOW_LINK = "slow-link"
ACCOUNT_GROUP = "account-group"
COLLUDING_PAIR = "colluding-pair"
SELF_CHALLENGE = "self-challenge"
CHALLENGE_SPAM = "challenge-spam"
FORGED_EVIDENCE = "forged-evidence"
WATCHER = "watcher"

CHALLENGER_BEHAVIORS = (CHALLENGE_SPAM, FORGED_EVIDENCE, WATCHER)  # These take no turn.
TRAINING_BEHAVIORS = (
    HONEST,
    LATE_SUBMISSION,
    ACCOUNT_GROUP,
    COLLUDING_PAIR,
    SELF_CHALLENGE,
    SLOW_LINK,
    FAST_MEMBER,
    DELAYING_MEMBER,
)
PROTOCOL_BEHAVIORS = (
    *TRAINING_BEHAVIORS,
    *CHALLENGER_BEHAVIORS,
    VANISH,
    IDLE_HEARTBEATS,
    STALL_AND_WITHDRAW,
    REPEATED_WITHDRAWAL,
    COPY_IN_FLIGHT,
    COPY_ACCEPTED,
    SKIP_SELF_CHECK,
    NEVER_DOWNLOAD,
    FALSE_HEAD,
    NEVER_READY,
    SENIOR_READINESS,
    TOGGLED_READINESS,
    SLOW_UPLOAD,
)

# What `machines` can list besides numbered replicas, validators and honest contributors.
REFERENCE_SHARE = "reference"
# The machines that list one of these divide its accounts evenly.
SCRIPTED_SHARE = "scripted"
LIGHT_SHARE = "light"

CLASS_TASK_NAME = "photo-classes"

_DEFAULT_CHEATER_MIX = (
    "noise",
    "flipped-labels",
    "checkpoint-averaging",
    SKIP_SELF_CHECK,
    LATE_SUBMISSION,
)
_MAX_SCRIPTED_FRACTION = 0.9
_REMOTE_FAULT_KINDS = ("kill", "pause", "empty_disk")
_SUBSET_TASK_NAME = "mirelay.simulation.data.subset_task:create_task"

_Fraction = Annotated[float, Meta(ge=0, le=1)]
_Seconds = Annotated[float, Meta(ge=0.01, le=86_400)]
_MachineName = Annotated[str, Meta(pattern=r"^[a-z0-9][a-z0-9-]{0,62}\Z")]


class TaskSettings(Message, frozen=True, kw_only=True):
    name: str = "synthetic-images"  # A built-in name, or "module:attribute".
    options: dict[str, Any] = msgspec.field(default_factory=dict)
    checkpoint: str | None = None  # Relative to the scenario file. `--checkpoint` overrides it.
    pretrained_model: str | None = None  # As in a specification. `checkpoint` overrides it.


class DataSettings(Message, frozen=True, kw_only=True):
    """Synthetic data. The first three fields skew each contributor's shard, and no other set."""

    label_concentration: Annotated[float, Meta(gt=0, le=1e6)] = 1.0
    label_noise: _Fraction = 0.02
    feature_shift: Annotated[float, Meta(ge=0, le=10)] = 0.2
    training_example_count: Positive = 1_000_000
    secret_example_count: Positive = 200_000
    test_example_count: Positive = 2048


class PopulationSettings(Message, frozen=True, kw_only=True):
    """Fractions are of all turns. `cheater_mix` maps each behavior to its relative weight."""

    honest_count: Annotated[int, Meta(ge=1, le=256)] = 4
    cheater_fraction: _Fraction = 0.2
    vanish_fraction: _Fraction = 0.1
    cheater_mix: dict[str, Annotated[float, Meta(gt=0, le=1e6)]] = msgspec.field(
        default_factory=lambda: dict.fromkeys(_DEFAULT_CHEATER_MIX, 1.0)
    )
    # By behavior: the number of accounts that queue first, and again after each of their turns.
    hostile_tickets: dict[str, Annotated[int, Meta(ge=1, le=1000)]] = msgspec.field(
        default_factory=dict
    )

    def __post_init__(self) -> None:
        if self.cheater_fraction + self.vanish_fraction > _MAX_SCRIPTED_FRACTION:
            raise ValueError(
                f"cheater_fraction={self.cheater_fraction} plus vanish_fraction="
                f"{self.vanish_fraction} exceeds {_MAX_SCRIPTED_FRACTION}"
            )
        if self.cheater_fraction > 0 and not self.cheater_mix:
            raise ValueError(f"cheater_mix is empty, but cheater_fraction={self.cheater_fraction}")
        for behavior in self.cheater_mix.keys() & {HONEST, VANISH}:
            raise ValueError(f"cheater_mix has {behavior!r}, which is not a way to cheat")
        unsuitable = {HONEST, VANISH, COLLUDING_PAIR, SELF_CHALLENGE, *CHALLENGER_BEHAVIORS}
        for behavior in self.hostile_tickets.keys() & unsuitable:
            raise ValueError(f"hostile_tickets has {behavior!r}, which is not a repeatable attack")

    def list_behaviors(self) -> list[str]:
        return [*(self.cheater_mix if self.cheater_fraction else ()), *self.hostile_tickets]


class LoadSettings(Message, frozen=True, kw_only=True):
    """Background requests of accounts that take no turns."""

    writes_per_second: Annotated[float, Meta(ge=0, le=10_000)] = 0.0
    reads_per_second: Annotated[float, Meta(ge=0, le=10_000)] = 0.0

    @property
    def is_enabled(self) -> bool:
        return bool(self.writes_per_second or self.reads_per_second)


class Scenario(Message, frozen=True, kw_only=True):
    """The defaults are the demo."""

    format_version: Literal[1] = 1
    seed: Natural = 0
    replica_count: Literal[1, 3, 5] = 3
    validator_count: Annotated[int, Meta(ge=1, le=64)] = 2  # A second one confirms challenges.
    turn_count: Positive = 25  # Accepted turns. A real dataset may be exhausted earlier.
    turn_seconds: _Seconds = 4.0
    step_count: Positive | None = None  # Default: as many as fit in `turn_seconds`.
    # Stretches honest steps, so that a tiny task fills its turns and needs few cores.
    min_step_seconds: Annotated[float, Meta(ge=0, le=86_400)] = 0.0
    thread_count: ThreadCount = 1  # Of a contributor and the ideal relay.
    validator_thread_count: ThreadCount = 1
    calibration_thread_count: ThreadCount | None = None  # Default: `thread_count`.
    scoring_interval: Positive = 1  # In versions. The last version is always scored.
    precision: Literal["auto", "float32"] = "auto"  # Of the contributors and the calibration.
    time_limit_seconds: _Seconds | None = None  # Ends the run before `turn_count` is reached.
    stall_timeout_seconds: _Seconds | None = None
    # Runs the ideal relay, which `progress_efficiency` needs. Off by default, because it trains the
    # whole chain a second time (journal/handoff-roofline.md).
    run_reference: bool = False
    reference: ReferenceSettings = msgspec.field(default_factory=ReferenceSettings)
    pooled: PooledSettings | None = None
    task: TaskSettings = msgspec.field(default_factory=TaskSettings)
    recipe: dict[str, Any] = msgspec.field(default_factory=dict)  # Fields of `RecipeSettings`.
    data: DataSettings = msgspec.field(default_factory=DataSettings)
    dataset: DatasetSettings | None = None  # A real dataset, which replaces `data`.
    population: PopulationSettings = msgspec.field(default_factory=PopulationSettings)
    # Fields of `Parameters`.
    parameters: dict[str, int | bool | str] = msgspec.field(default_factory=dict)
    load: LoadSettings = msgspec.field(default_factory=LoadSettings)
    links: LinkSettings | None = None  # Default: loopback, without a proxy.
    # Between sites 0 and 1, 0 and 2, and 1 and 2. A process's site is its index modulo 3.
    site_round_trips_ms: tuple[Natural, Natural, Natural] | None = None
    cpu_spread: Spread = 0.0
    light_clients: LightClientSettings | None = None
    faults: FaultSettings = msgspec.field(default_factory=FaultSettings)
    # With these addresses, `simulate` starts neither replicas nor validators.
    remote_replicas: tuple[ReplicaSpecification, ...] = ()
    # The shares that each further machine runs, such as "replica-0" or "honest-2".
    machines: dict[_MachineName, tuple[str, ...]] = msgspec.field(default_factory=dict)

    def __post_init__(self) -> None:
        if len(self.remote_replicas) not in (0, self.replica_count):
            raise ValueError(
                f"remote_replicas has {len(self.remote_replicas)} entries, "
                f"but replica_count={self.replica_count}"
            )
        if self.remote_replicas and self.faults.is_enabled:
            self._check_remote_faults()
        if self.remote_replicas and self.site_round_trips_ms:
            raise ValueError("site_round_trips_ms and remote_replicas are mutually exclusive")
        if SLOW_LINK in self.population.list_behaviors() and self.links is None:
            raise ValueError(f"the behavior {SLOW_LINK!r} needs a [links] table")
        node_counts = {
            NodeRole.REPLICA: self.replica_count,
            NodeRole.VALIDATOR: self.validator_count,
            NodeRole.HONEST: self.population.honest_count,
        }
        self.faults.check_node_names(node_counts)
        self._check_machines(node_counts)
        self._check_dataset()

    def get_network_task(self, option_overrides: Mapping[str, Any] | None = None) -> TaskSettings:
        """Return the task that reads the run's dataset files."""
        name, options = self.task.name, {**self.task.options, **(option_overrides or {})}
        if self.dataset is None or self.dataset.is_split:
            return TaskSettings(name=name, options=options)
        return TaskSettings(name=_SUBSET_TASK_NAME, options={"name": name, "options": options})

    def create_training_environment(self) -> dict[str, str]:
        precision = {} if self.precision == AUTOMATIC else {PRECISION_VARIABLE: self.precision}
        return {**create_thread_environment(self.thread_count), **PASSIVE_WAIT, **precision}

    def list_machines(self, share: str) -> list[str]:
        return [name for name, shares in self.machines.items() if share in shares]

    def find_machine(self, share: str) -> str | None:
        return next(iter(self.list_machines(share)), None)

    def _check_dataset(self) -> None:
        if self.task.pretrained_model and not (
            self.dataset and (self.dataset.is_split or self.task.name == CLASS_TASK_NAME)
        ):
            raise ValueError(
                "task.pretrained_model needs dataset.is_split = true, or a [dataset] table and "
                f"task.name = {CLASS_TASK_NAME!r}"
            )
        if self.dataset is None:
            if self.pooled is not None:
                raise ValueError("[pooled] needs a [dataset] table")
            return
        if self.data != DataSettings():
            raise ValueError("[data] describes synthetic data, and a real dataset uses [dataset]")
        faults = [(fault.kind, fault.target) for fault in self.faults.scheduled]
        faults += [pair for series in self.faults.random for pair in series.list_combinations()]
        for kind, target in faults:
            if get_affected_roles(kind, target) == {NodeRole.HONEST}:
                raise ValueError(
                    f"faults has target={target!r}, but with a real dataset faults apply only to "
                    "replicas and validators"
                )

    def _check_remote_faults(self) -> None:
        if not self.machines or self.faults.random:
            raise ValueError("with remote_replicas, faults must be scheduled, and need machines")
        for fault in self.faults.scheduled:
            is_node = not fault.target.startswith(HONEST) and self.find_machine(fault.target)
            if (
                fault.kind not in _REMOTE_FAULT_KINDS
                or fault.trigger is not Trigger.NONE
                or not (is_node or fault.target in ("leader", *SITE_NAMES))
            ):
                raise ValueError(
                    f"with machines, a fault has no trigger, a kind in {_REMOTE_FAULT_KINDS}, and "
                    "the leader, a site, or a machine's replica or validator as its target, but "
                    f"kind={fault.kind.value!r} and target={fault.target!r}"
                )

    def _check_machines(self, node_counts: dict[NodeRole, int]) -> None:
        if self.machines and not self.remote_replicas:
            raise ValueError("machines needs remote_replicas, which gives the replicas' addresses")
        known_shares = [f"{role}-{i}" for role, count in node_counts.items() for i in range(count)]
        known_shares += [SCRIPTED_SHARE, *[REFERENCE_SHARE] * self.run_reference]
        known_shares += [LIGHT_SHARE] * (self.light_clients is not None)
        shares = [share for shares in self.machines.values() for share in shares]
        for share in shares:
            if share not in known_shares:
                raise ValueError(f"machines has {share!r}, expected one of {known_shares}")
            if shares.count(share) > 1 and share not in (SCRIPTED_SHARE, LIGHT_SHARE):
                raise ValueError(f"machines has {share!r} more than once")

    def get_stall_timeout_s(self) -> float:
        """Return the longest time without progress. The default exceeds the gate's timeout."""
        return self.stall_timeout_seconds or 120 + 10 * self.turn_seconds
