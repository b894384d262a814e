"""`next-byte`: a causal transformer predicts each byte of UTF-8 text from the preceding ones."""

import functools
from pathlib import Path
from typing import Annotated, Any

import msgspec
import torch
from msgspec import Meta
from torch import Generator, Tensor, nn
from torch.nn import functional

from mirelay.tasks.photos.models import Block
from mirelay.tasks.task import Batch, TrainingRecipe, parse_options
from mirelay.tasks.text.dataset import TextDataset, load_text

_BYTE_VALUE_COUNT = 256
_START_BYTE = 0xFF  # UTF-8 never contains it.
_HEAD_WIDTH = 32
_ADAMW_RATE = 2e-3
_MUON_RATE_TIMES_WIDTH = 1.2
_EMBEDDING_DEVIATION = 0.1


class TextOptions(msgspec.Struct, frozen=True, forbid_unknown_fields=True, kw_only=True):
    sequence_length: Annotated[int, Meta(ge=16, le=4096)] = 64
    width: Annotated[int, Meta(ge=_HEAD_WIDTH, le=4096, multiple_of=_HEAD_WIDTH)] = 128
    depth: Annotated[int, Meta(ge=1, le=64)] = 3
    learning_rate: Annotated[float, Meta(gt=0, le=1)] | None = None
    batch_size: Annotated[int, Meta(ge=1, le=4096)] = 32
    epoch_count: Annotated[int, Meta(ge=1, le=1000)] | None = None


class ByteTransformer(nn.Module):
    def __init__(self, options: TextOptions) -> None:
        super().__init__()
        width = options.width
        self.embedding = nn.Embedding(_BYTE_VALUE_COUNT, width)
        self.positions = nn.Parameter(torch.empty(options.sequence_length, width))
        for parameter in (self.embedding.weight, self.positions):
            nn.init.normal_(parameter, std=_EMBEDDING_DEVIATION)
        self.blocks = nn.Sequential(
            *(Block(width, width // _HEAD_WIDTH, is_causal=True) for _ in range(options.depth))
        )
        self.norm = nn.LayerNorm(width)
        self.head = nn.Linear(width, _BYTE_VALUE_COUNT)

    def forward(self, sequences: Tensor) -> Tensor:
        """Return shape (examples, length, 256). Position i depends on `sequences[:, :i]` only."""
        inputs = functional.pad(sequences[:, :-1].long(), (1, 0), value=_START_BYTE)
        tokens = self.embedding(inputs) + self.positions[: inputs.shape[1]]
        logits: Tensor = self.head(self.norm(self.blocks(tokens)))
        return logits


def create_task(**options: Any) -> "NextByteTask":
    return NextByteTask(parse_options("next-byte", options, TextOptions))


class NextByteTask:
    """The loss of a sequence is its mean cross-entropy, in nats per byte."""

    min_example_count = 1024  # journal/membership-inference.md

    def __init__(self, options: TextOptions) -> None:
        self._options = options
        self.recipe = TrainingRecipe(
            create_optimizer=functools.partial(
                torch.optim.AdamW,
                lr=options.learning_rate or _ADAMW_RATE,
                betas=(0.9, 0.95),
                weight_decay=0.0,
                fused=True,
            ),
            batch_size=options.batch_size,
            epoch_count=options.epoch_count or 1,
            is_optimizer_per_tensor=True,
        )

    def get_recipe_defaults(self, is_pretrained: bool) -> dict[str, Any]:
        if self._options.learning_rate:
            return {}
        return {
            "optimizer": "muon",
            "learning_rate": _MUON_RATE_TIMES_WIDTH / self._options.width,
            "epoch_limit": self._options.epoch_count or 2,
            "full_epoch_example_count": 1024,
            "decay_version_count": 20,
        }

    def create_model(self) -> nn.Module:
        return ByteTransformer(self._options)

    def load_dataset(self, path: Path) -> TextDataset:
        return load_text(path, self._options.sequence_length)

    def pack_dataset(self, source: Path, destination: Path) -> None:
        self.load_dataset(source).write_pack(destination)

    def compute_losses(self, model: nn.Module, batch: Batch, generator: Generator) -> Tensor:
        return _compute_cross_entropy(model(batch["sequences"]), batch["sequences"])

    def compute_metrics(
        self, model: nn.Module, batch: Batch, generator: Generator
    ) -> tuple[Tensor, dict[str, Tensor]]:
        sequences = batch["sequences"]
        logits = model(sequences)
        accuracies = (logits.argmax(dim=2) == sequences).float().mean(dim=1)
        return _compute_cross_entropy(logits, sequences), {"accuracy": accuracies}


def _compute_cross_entropy(logits: Tensor, sequences: Tensor) -> Tensor:
    targets = sequences.flatten().long()
    losses = functional.cross_entropy(logits.flatten(0, 1), targets, reduction="none")
    return losses.view_as(sequences).mean(dim=1)
