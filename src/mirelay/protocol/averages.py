"""What an export needs beside the newest versions (journal/export-average.md)."""

from typing import Annotated

from msgspec import Meta

from mirelay.protocol.types import Hash, Message, Positive, Text

AVERAGES_PATH = "/v1/averages"
BIAS_REFIT_PATH = "/v1/bias-refit"
BIAS_STEPS_PER_UNIT = 32  # Finer steps would only reveal more of the secret examples.
MAX_BIAS_STEP_COUNT = 16 * BIAS_STEPS_PER_UNIT
MAX_BIAS_COUNT = 10_000  # A report with so many fits in one request.

_BiasOffset = Annotated[int, Meta(ge=-MAX_BIAS_STEP_COUNT, le=MAX_BIAS_STEP_COUNT)]


class BiasRefit(Message, frozen=True):
    """What a validator would add to a classifier's output biases, in the average at `version`."""

    version: Positive
    tensor_name: Text
    offsets: Annotated[tuple[_BiasOffset, ...], Meta(max_length=MAX_BIAS_COUNT)]  # In steps.


class StoredAverage(Message, frozen=True):
    version: Positive  # The newest one in it.
    weights_hash: Hash  # Of that version.
    average_hash: Hash  # The weights hash of the average.
    version_ranges: tuple[tuple[Positive, Positive], ...]  # Inclusive. Restores leave gaps.
