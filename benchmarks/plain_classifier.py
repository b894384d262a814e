"""A convolutional network with a plain cross-entropy and no recipe, which tests the defaults."""

import itertools

from torch import nn
from torch.nn import functional

from mirelay.tasks.registry import load_task


class PlainClassifierTask:
    def __init__(self, **options):
        self.load_dataset = load_task("photo-classes", options).load_dataset
        self._class_count = len(options["class_names"])

    def create_model(self):
        layers = []
        for input_width, width in itertools.pairwise((3, 32, 64, 128)):
            layers += [nn.Conv2d(input_width, width, 4, 2, 1), nn.BatchNorm2d(width), nn.ReLU()]
        layers += [nn.Conv2d(width, width, 3), nn.ReLU(), nn.Flatten()]
        return nn.Sequential(*layers, nn.Linear(4 * width, self._class_count))

    def compute_losses(self, model, batch, generator):
        return self.compute_metrics(model, batch, generator)[0]

    def compute_metrics(self, model, batch, generator):
        logits = model(batch["images"].permute(0, 3, 1, 2) / 127.5 - 1)
        losses = functional.cross_entropy(logits, batch["labels"], reduction="none")
        return losses, {"accuracy": logits.argmax(dim=1) == batch["labels"]}
