"""A ResNet-8 with BatchNorm and a plain cross-entropy, on photos. It specifies no recipe."""

from torch import nn
from torch.nn import functional

from mirelay.tasks.registry import load_task


def create_convolution(input_count, output_count, kernel_size=3, stride=1):
    return nn.Sequential(
        nn.Conv2d(input_count, output_count, kernel_size, stride, kernel_size // 2, bias=False),
        nn.BatchNorm2d(output_count),
    )


class ResidualBlock(nn.Module):
    def __init__(self, input_count, output_count):
        super().__init__()
        self.first = create_convolution(input_count, output_count, stride=2)
        self.second = create_convolution(output_count, output_count)
        self.shortcut = create_convolution(input_count, output_count, kernel_size=1, stride=2)

    def forward(self, inputs):
        return (self.second(self.first(inputs).relu()) + self.shortcut(inputs)).relu()


class ResNetTask:
    def __init__(self, class_names):
        options = {"class_names": class_names, "image_size": 32, "patch_size": 8}
        photo_task = load_task("photo-classes", options)
        self.load_dataset, self.flip_labels = photo_task.load_dataset, photo_task.flip_labels
        self._class_count = len(class_names)

    def create_model(self):
        return nn.Sequential(
            create_convolution(3, 16),
            nn.ReLU(),
            *(ResidualBlock(count, 2 * count) for count in (16, 32, 64)),
            nn.AdaptiveAvgPool2d(1),
            nn.Flatten(),
            nn.Linear(128, self._class_count),
        )

    def compute_losses(self, model, batch, generator):
        logits = model(batch["images"].permute(0, 3, 1, 2) / 127.5 - 1)
        return functional.cross_entropy(logits, batch["labels"], reduction="none")
