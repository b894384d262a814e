"""The tables of a scenario that set the contributors' hardware and the number of light clients."""

from typing import Annotated

from msgspec import Meta

from mirelay.protocol.types import Message

# The standard deviation of the logarithm of a log-normal factor whose median is 1.
Spread = Annotated[float, Meta(ge=0, le=3)]
_Rate = Annotated[float, Meta(ge=0.01, le=100_000)]


class LinkSettings(Message, frozen=True, kw_only=True):
    """The median link. One factor multiplies a contributor's rates and divides its round trip."""

    downlink_mbit_s: _Rate = 100.0
    uplink_mbit_s: _Rate = 20.0
    round_trip_ms: Annotated[float, Meta(ge=0, le=10_000)] = 40.0
    spread: Spread = 0.0
    # Keep the ratio of transfer time to turn time that the link has in the target workload.
    is_scaled: bool = True
    applies_to_cheaters: bool = True  # Otherwise they use loopback, except for `slow-link`.


class SurgeSettings(Message, frozen=True, kw_only=True):
    """Every online client reconnects at once, and `download_count` of them download the head."""

    at_seconds: Annotated[float, Meta(ge=0, le=86_400)]  # From the first assignment.
    duration_seconds: Annotated[float, Meta(ge=0.01, le=86_400)]  # Downloads are cancelled then.
    download_count: Annotated[int, Meta(ge=0, le=100_000)] = 0


class LightClientSettings(Message, frozen=True, kw_only=True):
    """Accounts that take no turns, in processes that do not load torch."""

    registered_count: Annotated[int, Meta(ge=1, le=1_000_000)]
    online_count: Annotated[int, Meta(ge=0, le=100_000)] = 0
    reads_per_second: Annotated[float, Meta(ge=0, le=20_000)] = 0.0
    # The share of the reading clients whose responses the checker gets, rounded up in each process.
    # An hour of 2,000 reads a second leaves 2 GB of history at 1.
    checked_reader_share: Annotated[float, Meta(gt=0, le=1)] = 1.0
    # Poll intervals grow with the turn. This stretches them to those of the target workload, to
    # measure its load with short turns. Off by default, because it understates the load of the
    # scenario's own turns (journal/handoff-roofline.md).
    use_target_intervals: bool = False
    surge: SurgeSettings | None = None

    def __post_init__(self) -> None:
        if self.online_count > self.registered_count:
            raise ValueError(
                f"online_count={self.online_count} exceeds registered_count={self.registered_count}"
            )
