"""A cheap chat task: SmolLM2-135M-Instruct's top blocks, on frozen activations of short replies."""

import copy
import json
from pathlib import Path

import click
import numpy as np
import safetensors.torch
import torch
from torch import nn
from torch.nn import functional
from transformers import AutoModel, AutoTokenizer

from benchmarks.offline_chain.pooled_tokens import TokenDataset
from mirelay.tasks.task import TrainingRecipe

MODEL_NAME = "HuggingFaceTB/SmolLM2-135M-Instruct"
TOKEN_COUNT, REPLY_TOKEN_COUNT = 16, 10
_VOCABULARY_SIZE = 2048  # The most frequent tokens of replies. Other tokens are no targets.
_IGNORED_LABEL = -100
_CONVERSION_BATCH_SIZE = 32


class TopBlocks(nn.Module):
    def __init__(self, backbone, vocabulary, block_count):
        super().__init__()
        self.blocks, self.norm = backbone.layers[-block_count:], backbone.norm.requires_grad_(False)
        self.head = nn.Parameter(backbone.embed_tokens.weight[vocabulary], requires_grad=False)
        self._angles = backbone.rotary_emb(self.head, torch.arange(TOKEN_COUNT)[None])

    def forward(self, tokens):
        tokens = tokens.float()
        for block in self.blocks:
            tokens = block(tokens, position_embeddings=self._angles)
        return functional.linear(self.norm(tokens[:, -REPLY_TOKEN_COUNT:]), self.head)


class DialogueDataset(TokenDataset):
    get_groups = None

    def get_sources(self, indices):
        return self.tensors["sources"].numpy()[indices]


class DialogueTokenTask:
    recipe = TrainingRecipe(batch_size=8)

    def __init__(self, vocabulary, block_count):
        backbone = AutoModel.from_pretrained(MODEL_NAME, dtype=torch.float32)
        self._model = TopBlocks(backbone, vocabulary, block_count)

    def create_model(self):
        return copy.deepcopy(self._model)

    def get_recipe_defaults(self, is_pretrained):
        return {"optimizer": "whitened-muon"}

    def compute_losses(self, model, batch, generator):
        return self.compute_metrics(model, batch, generator)[0]

    def compute_metrics(self, model, batch, generator):
        logits, labels = model(batch["activations"]).float(), batch["labels"]
        losses = functional.cross_entropy(logits.flatten(0, 1), labels.flatten(), reduction="none")
        counts = (labels != _IGNORED_LABEL).sum(dim=1)
        accuracy = (logits.max(dim=2).indices == labels).sum(dim=1) / counts
        return losses.view_as(labels).sum(dim=1) / counts, {"accuracy": accuracy}

    def flip_labels(self, dataset):
        return DialogueDataset(dataset.tensors | {"labels": dataset.tensors["labels"].flip(1)})


def read_exchanges(directory, tokenizer):
    """Yield the tokens of a prompt's end and a reply's start, with the service's name."""
    prompt_length = TOKEN_COUNT + 1 - REPLY_TOKEN_COUNT
    for path in sorted(directory.glob("*/dialogues_*.json")):
        for dialogue in json.loads(path.read_bytes()):
            for prompt, reply in zip(dialogue["turns"][::2], dialogue["turns"][1::2], strict=True):
                texts = f"{prompt['utterance']}\n", reply["utterance"] + tokenizer.eos_token
                first, second = tokenizer(list(texts))["input_ids"]
                tokens = first[-prompt_length:] + second[:REPLY_TOKEN_COUNT]
                if len(tokens) == TOKEN_COUNT + 1:
                    yield tuple(tokens), reply["frames"][0]["service"]


@torch.no_grad()
@torch.autocast("cpu", torch.bfloat16)
def compute_activations(backbone, tokens):
    return backbone(tokens, use_cache=False).last_hidden_state.bfloat16()


@click.command(help="Writes the inputs of the top blocks for Schema-Guided Dialogue.")
@click.argument("dialogue_directory", type=click.Path(exists=True, path_type=Path))
@click.argument("output_path", type=Path)
@click.option("--block-count", type=click.IntRange(1, 29), default=1)
@click.option("--example-count", default=48_000)
def convert_dialogues(dialogue_directory, output_path, block_count, example_count):
    services = dict(read_exchanges(dialogue_directory, AutoTokenizer.from_pretrained(MODEL_NAME)))
    indices = np.random.default_rng(0).permutation(len(services))[:example_count]
    tokens = torch.tensor(list(services))[indices]
    sources = np.unique(list(services.values()), return_inverse=True)[1][indices]
    replies = tokens[:, -REPLY_TOKEN_COUNT:]
    counts = replies.flatten().bincount()
    vocabulary = counts.argsort(descending=True, stable=True)[:_VOCABULARY_SIZE]
    labels = torch.full_like(counts, _IGNORED_LABEL)
    labels[vocabulary] = torch.arange(len(vocabulary))
    backbone = AutoModel.from_pretrained(MODEL_NAME, dtype=torch.float32)
    backbone.layers, backbone.norm = backbone.layers[:-block_count], nn.Identity()
    for module in backbone.modules():
        if isinstance(module, nn.Linear):
            module.bfloat16()
    batches = tokens[:, :-1].split(_CONVERSION_BATCH_SIZE)
    tensors = {
        "activations": torch.cat([compute_activations(backbone, item) for item in batches]),
        "labels": labels[replies],
        "sources": torch.from_numpy(sources),
        "vocabulary": vocabulary.clone(),
    }
    safetensors.torch.save_file(tensors, output_path)


if __name__ == "__main__":
    convert_dialogues()
