"""Predicts the colors of a photo from its brightness, with a squared error and momentum SGD."""

import functools

import torch
from torch import nn
from torch.nn import functional

from mirelay.tasks.registry import load_task
from mirelay.tasks.task import TrainingRecipe


class ColorizerTask:
    recipe = TrainingRecipe(
        functools.partial(torch.optim.SGD, lr=0.01, momentum=0.9), epoch_count=3
    )

    def __init__(self):
        options = {"image_size": 32, "patch_size": 8}
        self.load_dataset = load_task("masked-photos", options).load_dataset

    def create_model(self):
        layers = []
        for input_count, output_count, stride in ((1, 32, 2), (32, 64, 2), (64, 64, 1)):
            convolution = nn.Conv2d(input_count, output_count, 3, stride, padding=1)
            layers += [convolution, nn.GroupNorm(8, output_count), nn.SiLU()]
        return nn.Sequential(*layers, nn.Conv2d(64, 3, 3, padding=1))

    def compute_losses(self, model, batch, generator):
        images = batch["images"].permute(0, 3, 1, 2) / 127.5 - 1
        brightness = images.mean(dim=1, keepdim=True)
        colors = 5 * functional.avg_pool2d(images - brightness, 4)
        return (model(brightness) - colors).square().mean(dim=(1, 2, 3))
