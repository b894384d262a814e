"""A cheap photo task: DINOv2-small's top blocks, on frozen activations pooled to 5 tokens."""

import copy
from pathlib import Path

import click
import numpy as np
import safetensors.torch
import torch
from blake3 import blake3
from PIL import Image
from torch import nn
from torch.nn import functional
from transformers import AutoModel
from transformers.image_utils import IMAGENET_DEFAULT_MEAN, IMAGENET_DEFAULT_STD

from mirelay.tasks.task import TrainingRecipe

MODEL_NAME = "facebook/dinov2-small"
IMAGE_SIZE, POOLED_GRID_SIZE = 112, 2
_CONVERSION_BATCH_SIZE = 64


class TopBlocks(nn.Module):
    def __init__(self, backbone, class_count, block_count):
        super().__init__()
        self.blocks = nn.Sequential(*backbone.encoder.layer[-block_count:])
        self.norm = backbone.layernorm
        self.head = nn.Linear(2 * backbone.config.hidden_size, class_count)

    def forward(self, tokens):
        tokens = self.norm(self.blocks(tokens.float()))
        return self.head(torch.cat([tokens[:, 0], tokens[:, 1:].mean(dim=1)], dim=1))


class TokenDataset:
    def __init__(self, tensors):
        self.tensors = tensors

    def __len__(self):
        return len(self.tensors["labels"])

    def load_batch(self, indices):
        return {name: tensor[indices] for name, tensor in self.tensors.items()}

    def get_groups(self, indices):
        return self.tensors["labels"].numpy()[indices]

    def get_example_ids(self):
        rows = self.tensors["activations"].view(torch.uint8).numpy()
        return np.frombuffer(b"".join(blake3(row.tobytes()).digest(8) for row in rows), np.uint64)

    def select_examples(self, indices):
        return type(self)(self.load_batch(indices))

    def compute_fingerprint(self):
        return blake3(safetensors.torch.save(self.tensors)).hexdigest()


class PooledTokenTask:
    recipe = TrainingRecipe(batch_size=32)

    def __init__(self, class_count, block_count):
        self.class_names = [*map(str, range(class_count))]
        self._model = TopBlocks(AutoModel.from_pretrained(MODEL_NAME), class_count, block_count)

    def create_model(self):
        return copy.deepcopy(self._model)

    def get_recipe_defaults(self, is_pretrained):
        return {"optimizer": "whitened-muon"}

    def load_dataset(self, path):
        return TokenDataset(safetensors.torch.load_file(path))

    def compute_logits(self, model, batch):
        return model(batch["activations"])

    def compute_losses(self, model, batch, generator):
        logits = self.compute_logits(model, batch)
        return functional.cross_entropy(logits, batch["labels"], reduction="none")

    def flip_labels(self, dataset):
        labels = (dataset.tensors["labels"] + 1) % len(self.class_names)
        return TokenDataset(dataset.tensors | {"labels": labels})


@torch.no_grad()
@torch.autocast("cpu", torch.bfloat16)
def compute_activations(backbone, paths, block_count):
    images = np.stack([Image.open(path).convert("RGB") for path in paths]) / 255
    pixels = torch.from_numpy((images - IMAGENET_DEFAULT_MEAN) / IMAGENET_DEFAULT_STD).float()
    pixels = functional.interpolate(pixels.permute(0, 3, 1, 2), IMAGE_SIZE, mode="bicubic")
    tokens = nn.Sequential(backbone.embeddings, *backbone.encoder.layer[:-block_count])(pixels)
    grid = tokens[:, 1:].mT.unflatten(2, (IMAGE_SIZE // backbone.config.patch_size, -1))
    pooled = functional.adaptive_avg_pool2d(grid, POOLED_GRID_SIZE)
    return torch.cat([tokens[:, :1], pooled.flatten(2).mT], dim=1).bfloat16()


@click.command(help="Writes the inputs of the top blocks for a directory of classes of photos.")
@click.argument("photo_directory", type=click.Path(exists=True, path_type=Path))
@click.argument("output_path", type=Path)
@click.option("--block-count", type=click.IntRange(1, 11), default=1)
def convert_photos(photo_directory, output_path, block_count):
    backbone = AutoModel.from_pretrained(MODEL_NAME)
    paths = sorted(photo_directory.glob("*/*"))
    labels = np.unique([path.parent.name for path in paths], return_inverse=True)[1]
    batches = np.array_split(paths, len(paths) // _CONVERSION_BATCH_SIZE + 1)
    activations = torch.cat([compute_activations(backbone, item, block_count) for item in batches])
    tensors = {"activations": activations, "labels": torch.from_numpy(labels)}
    safetensors.torch.save_file(tensors, output_path)


if __name__ == "__main__":
    convert_photos()
