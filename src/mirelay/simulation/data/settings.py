"""The `dataset` table of a scenario."""

from typing import Annotated

from msgspec import Meta

from mirelay.operator.configuration.specification import TrainingSeconds
from mirelay.protocol.types import Message, Positive


class DatasetSettings(Message, frozen=True, kw_only=True):
    """How one real dataset is split. The first three sets are unskewed."""

    path: str | None = None  # Relative to the scenario file. `--data` overrides it.
    # `path` already has each set and collection, so the counts, sizes and skew below do not apply.
    is_split: bool = False
    training_example_count: Positive = 2048
    initial_training_seconds: TrainingSeconds | None = None  # As in a network's specification.
    secret_example_count: Positive = 1024
    test_example_count: Positive = 4096
    cheater_example_count: Positive = 1024  # One skewed collection, which all cheaters share.
    collection_count: Positive | None = None  # Default: as many as the remaining examples give.
    min_collection_size: Positive = 100
    max_collection_size: Positive = 3000
    # The shape of the sizes' bounded Pareto distribution. 0 is log-uniform.
    size_exponent: Annotated[float, Meta(ge=0, le=10)] = 1.0
    # The mean Dirichlet parameter of a group. Smaller values give more skew.
    group_concentration: Annotated[float, Meta(ge=1e-4, le=1e6)] = 1.0

    def __post_init__(self) -> None:
        if self.min_collection_size > self.max_collection_size:
            raise ValueError(
                f"min_collection_size={self.min_collection_size} exceeds "
                f"max_collection_size={self.max_collection_size}"
            )
