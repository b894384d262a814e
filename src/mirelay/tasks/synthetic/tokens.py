"""`masked-tokens`: a token mixer that predicts masked tokens, trained with AdamW."""

import functools
from pathlib import Path
from typing import Any

import torch
from torch import Generator, Tensor, nn
from torch.nn import functional

from mirelay.tasks.synthetic.sampling import DescriptionWriter, read_description
from mirelay.tasks.synthetic.token_data import TokenDataset
from mirelay.tasks.synthetic.token_options import MaskedTokenOptions
from mirelay.tasks.task import Batch, TrainingRecipe, parse_options

_TOKENS_PER_MASK = 4
_BLOCK_COUNT = 2
_WEIGHT_DECAY = 0.01


def create_task(**options: Any) -> "MaskedTokenTask":
    return MaskedTokenTask(parse_options("masked-tokens", options, MaskedTokenOptions))


class TokenMixer(nn.Module):
    """Residual blocks over the concatenated embeddings, with a decoder tied to the embedding."""

    def __init__(self, options: MaskedTokenOptions) -> None:
        super().__init__()
        embedding_size, hidden_size = options.embedding_size, options.hidden_size
        width = options.sequence_length * embedding_size
        self.embedding = nn.Embedding(options.vocabulary_size, embedding_size)
        self.mask_embeddings = nn.Parameter(
            torch.randn(options.sequence_length, embedding_size), requires_grad=False
        )
        self.blocks = nn.ModuleList(
            nn.Sequential(
                nn.Linear(width, hidden_size, bias=False),
                nn.BatchNorm1d(hidden_size),
                nn.GELU(),
                nn.Linear(hidden_size, width),
            )
            for _ in range(_BLOCK_COUNT)
        )
        self.output_norm = nn.LayerNorm(embedding_size)
        self.decoder = nn.Linear(embedding_size, options.vocabulary_size)
        self.embedding.weight = self.decoder.weight
        self._embedding_gain = embedding_size**0.5

    def forward(self, tokens: Tensor, masked_offsets: Tensor) -> Tensor:
        """Return logits of shape (examples, masked offsets, vocabulary)."""
        rows = torch.arange(len(tokens))[:, None]
        embeddings = self._embedding_gain * self.embedding(tokens)
        embeddings[rows, masked_offsets] = self.mask_embeddings[masked_offsets]
        states = embeddings.flatten(1)
        for block in self.blocks:
            states = states + block(states)
        masked_states = states.view_as(embeddings)[rows, masked_offsets]
        logits: Tensor = self.decoder(self.output_norm(masked_states))
        return logits


class MaskedTokenTask(DescriptionWriter):
    """A self-supervised task with BatchNorm, a tied matrix and a frozen tensor."""

    def __init__(self, options: MaskedTokenOptions) -> None:
        self._options = options
        self.recipe = TrainingRecipe(
            create_optimizer=functools.partial(
                torch.optim.AdamW, lr=options.learning_rate, weight_decay=_WEIGHT_DECAY, fused=True
            ),
            batch_size=options.batch_size,
        )

    def create_model(self) -> nn.Module:
        return TokenMixer(self._options)

    def load_dataset(self, path: Path) -> TokenDataset:
        return TokenDataset(self._options, read_description(path))

    def compute_losses(self, model: nn.Module, batch: Batch, generator: Generator) -> Tensor:
        return _compute_cross_entropy(*_predict_masked_tokens(model, batch, generator))


def _predict_masked_tokens(
    model: nn.Module, batch: Batch, generator: Generator
) -> tuple[Tensor, Tensor]:
    """Mask a random quarter of each sequence, and return the logits and the true tokens."""
    tokens = batch["tokens"]
    shuffled_offsets = torch.rand(tokens.shape, generator=generator).argsort(dim=1)
    masked_offsets = shuffled_offsets[:, : tokens.shape[1] // _TOKENS_PER_MASK]
    return model(tokens, masked_offsets), tokens.gather(1, masked_offsets)


def _compute_cross_entropy(logits: Tensor, targets: Tensor) -> Tensor:
    losses = functional.cross_entropy(logits.flatten(0, 1), targets.flatten(), reduction="none")
    return losses.view_as(targets).mean(dim=1)
