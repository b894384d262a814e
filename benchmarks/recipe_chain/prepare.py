"""Caches the activations of a pretrained model's frozen layers on a real dataset."""

from pathlib import Path

import click
import numpy as np
import torch
from PIL import Image
from torch import nn
from torch.nn import functional
from transformers import AutoModel, AutoTokenizer
from transformers.image_utils import IMAGENET_DEFAULT_MEAN, IMAGENET_DEFAULT_STD
from transformers.pytorch_utils import Conv1D

from benchmarks.recipe_chain.workload import IGNORED_LABEL, TopBlocks, save_workload

IMAGE_SIZE, POOLED_GRID_SIZE, PHOTO_BLOCK_COUNT = 112, 2, 2
SEQUENCE_LENGTH, SEQUENCE_COUNT, VOCABULARY_SIZE = 16, 26_000, 2048
MAX_SOURCE_CHARACTER_COUNT = 2_000_000


def read_photo_directory(directory):
    paths = sorted(path for path in directory.rglob("*") if path.suffix in (".jpg", ".png"))
    images = np.stack([np.asarray(Image.open(path).convert("RGB")) for path in paths])
    return images, np.unique([path.parent.name for path in paths], return_inverse=True)[1]


@torch.no_grad()
def map_batches(function, inputs):
    with torch.autocast("cpu", torch.bfloat16):
        return torch.cat([function(batch).bfloat16() for batch in inputs.split(64)])


def prepare_photos(images, labels, output_path):
    backbone = AutoModel.from_pretrained("facebook/dinov2-small")
    blocks, width = backbone.encoder.layer, backbone.config.hidden_size
    frozen = nn.Sequential(backbone.embeddings, *blocks[:-PHOTO_BLOCK_COUNT])
    mean, deviation = torch.tensor(IMAGENET_DEFAULT_MEAN), torch.tensor(IMAGENET_DEFAULT_STD)

    def compute_tokens(pixels):
        tokens, side = frozen(pixels), IMAGE_SIZE // backbone.config.patch_size
        grid = tokens[:, 1:].mT.unflatten(2, (side, side))
        pooled = functional.adaptive_avg_pool2d(grid, POOLED_GRID_SIZE)
        return torch.cat([tokens[:, :1], pooled.flatten(2).mT], dim=1)

    def compute_views(batch):
        pixels = ((batch / 255 - mean) / deviation).permute(0, 3, 1, 2)
        pixels = functional.interpolate(pixels, IMAGE_SIZE, mode="bicubic")
        return torch.stack([compute_tokens(pixels), compute_tokens(pixels.flip(3))], dim=1)

    labels = torch.from_numpy(labels)
    head = nn.Linear(2 * width, int(labels.max()) + 1)
    model = TopBlocks(blocks[-PHOTO_BLOCK_COUNT:], backbone.layernorm, head, is_classifier=True)
    views = map_batches(compute_views, torch.from_numpy(images))
    save_workload(output_path, model, views, labels, labels)


def read_sequences(directory, tokenizer):
    """Each entry of `directory` is one source: a file, or a directory of files."""
    parts = []
    for source in sorted(directory.iterdir()):
        paths = sorted(source.iterdir()) if source.is_dir() else [source]
        text = " ".join(word for path in paths for word in path.read_text("utf-8").split())
        tokens = torch.tensor(tokenizer(text[:MAX_SOURCE_CHARACTER_COUNT])["input_ids"])
        parts.append(tokens.unfold(0, SEQUENCE_LENGTH + 1, SEQUENCE_LENGTH + 1))
    sequences = torch.cat(parts)
    sources = torch.repeat_interleave(torch.tensor([len(part) for part in parts]))
    distinct = np.unique(sequences.numpy(), axis=0, return_index=True)[1]
    selected = np.random.default_rng(0).permutation(distinct)[:SEQUENCE_COUNT]
    return sequences[selected], sources[selected]


def create_linear(weight, bias=None):
    layer = nn.Linear(*weight.T.shape, bias=False)
    layer.weight, layer.bias = nn.Parameter(weight.detach().contiguous()), bias
    return layer


def prepare_text(directory, output_path):
    name = "distilbert/distilgpt2"
    backbone = AutoModel.from_pretrained(name, attn_pdrop=0.0, resid_pdrop=0.0, use_cache=False)
    sequences, sources = read_sequences(directory, AutoTokenizer.from_pretrained(name))
    vocabulary = sequences.flatten().bincount().topk(VOCABULARY_SIZE).indices
    token_labels = torch.full((backbone.config.vocab_size,), IGNORED_LABEL)
    token_labels[vocabulary] = torch.arange(VOCABULARY_SIZE)
    # GPT-2's logits share a large offset. Without it, bfloat16 rounds them far less.
    embeddings = backbone.wte.weight[vocabulary]
    block, head = backbone.h.pop(-1), create_linear(embeddings - embeddings.mean(dim=0))
    for layer_name, layer in list(block.named_modules()):
        if isinstance(layer, Conv1D):
            block.set_submodule(layer_name, create_linear(layer.weight.T, layer.bias))
    block.mlp.act = nn.GELU("tanh")  # The same function in one kernel.
    model = TopBlocks([block], backbone.ln_f, head, is_classifier=False)
    backbone.ln_f = nn.Identity()
    views = map_batches(lambda batch: backbone(batch).last_hidden_state[:, None], sequences[:, :-1])
    # The block receives no attention mask, so verify that it cannot read later tokens.
    prefix_logits, logits = model(views[:2, 0, :4]), model(views[:2, 0])
    torch.testing.assert_close(prefix_logits, logits[:, :4], atol=0.01, rtol=0)
    save_workload(output_path, model, views, token_labels[sequences[:, 1:]], sources)


@click.command(help=__doc__)
@click.argument("kind", type=click.Choice(["photos", "text"]))
@click.argument("directory", type=click.Path(exists=True, file_okay=False, path_type=Path))
@click.argument("output_path", type=Path)
def prepare_workload(kind, directory, output_path):
    torch.manual_seed(0)
    if kind == "text":
        prepare_text(directory, output_path)
    else:
        prepare_photos(*read_photo_directory(directory), output_path)


if __name__ == "__main__":
    prepare_workload()
