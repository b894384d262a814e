"""One run of the benchmark, as a line of a jobs file."""

from typing import Any, Literal

import msgspec

from benchmarks.recipe_chain.library.metric import MetricSettings
from benchmarks.recipe_chain.library.optimizer import Direction


class Job(msgspec.Struct, frozen=True, forbid_unknown_fields=True, kw_only=True):
    workload: str
    seed: int = 0
    mode: Literal["relay", "pooled", "operator"] = "relay"
    start: Literal["init", "head"] = "head"
    """Version 0 is trained as by `network init`, or only has a fitted classifier head."""
    depth: int = 4
    bits_per_parameter: float = 2.25
    max_collection_count: int | None = None
    secret_example_count: int = 1024

    recipe: dict[str, Any] | None = None
    """Overrides of today's recipe. None selects the new recipe, with the fields below."""
    direction: Direction = "natural"
    rate: float = 2.0
    decay_power: float = 0.25
    batch_size: int = 128
    prior_count: float = 4.0
    metric: MetricSettings = MetricSettings()
    metric_source: str = "operator"
    """`operator`, `local` for the turn's own examples, or the name of another workload."""
    metric_versions: tuple[int, ...] = (0, 4, 16, 64)
    is_steered: bool = False
    target_scale: float = 0.55
    epoch_count: int = 1
    """Of pooled training."""

    gate: Literal["none", "old", "new"] = "none"
    gate_settings: dict[str, Any] = {}
    cheaters: tuple[str, ...] = ()
    """These strategies take every tenth turn in rotation. `NAME@1.5` has 1.5 typical norms."""
    probes: tuple[str, ...] = ()
    """These strategies are judged and priced at every 24th turn, but create no version."""
