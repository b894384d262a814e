"""One run of the benchmark, as a line of JSON."""

from typing import Any

import msgspec


class Job(msgspec.Struct, frozen=True, forbid_unknown_fields=True, kw_only=True, tag_field="mode"):
    seed: int = 0
    recipe: dict[str, Any] = {}
    """Fields of `RecipeSettings`."""
    turn_count: int | None = None
    """Of honest contributors, and so of the collections that are used. By default, all are."""
    export_directory: str | None = None
    """Receives the model as `mirelay model export` writes it, for `external_score`."""


class PooledJob(Job, frozen=True, kw_only=True, tag="pooled"):
    epoch_count: int = 1


class OperatorJob(PooledJob, frozen=True, kw_only=True, tag="operator"):
    """Pooled training without the collections."""


class RelayJob(Job, frozen=True, kw_only=True, tag="relay"):
    parameters: dict[str, Any] = {}
    """Fields of the ledger's `Parameters`."""
    cheaters: tuple[str, ...] = ()
    """These strategies take every tenth turn in rotation. `NAME@0.8` has 0.8 reference norms."""
    probes: tuple[str, ...] = ()
    """These strategies are judged and priced, but create no version."""
    probe_interval: int = 24
    skips_inapplicable_strategies: bool = False
    is_observed: bool = False
    """Records each accepted turn's rise in test loss, and whether an honest turn can forfeit."""
