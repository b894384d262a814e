"""Options of `masked-tokens`. Importing this module does not import torch."""

from typing import Annotated

import msgspec
from msgspec import Meta


class MaskedTokenOptions(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Sizes of the data and the model."""

    sequence_length: Annotated[int, Meta(ge=4, le=256, multiple_of=4)] = 12
    vocabulary_size: Annotated[int, Meta(ge=32, le=65536)] = 256
    topic_count: Annotated[int, Meta(ge=2, le=1000)] = 64
    phrases_per_topic: Annotated[int, Meta(ge=1, le=4096)] = 256
    embedding_size: Annotated[int, Meta(ge=2, le=4096)] = 32
    hidden_size: Annotated[int, Meta(ge=2, le=32768)] = 512
    batch_size: Annotated[int, Meta(ge=2, le=8192)] = 128
    learning_rate: Annotated[float, Meta(gt=0, le=1)] = 0.002
