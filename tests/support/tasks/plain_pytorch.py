import functools

import numpy as np
import torch
from torch import nn

from mirelay.tasks.task import TrainingRecipe

WIDTH = 8
INPUTS = torch.randn(12, 4, WIDTH, generator=torch.Generator().manual_seed(0))
INDICES = np.arange(len(INPUTS))


class SequenceDataset:
    def load_batch(self, indices):
        return {"inputs": INPUTS[indices]}


class Model(nn.Module):
    def __init__(self, layer, apply_layer=lambda layer, inputs: layer(inputs)):
        super().__init__()
        self.stem, self.layer, self.apply_layer = create_linear(), layer, apply_layer

    def forward(self, inputs):
        return self.apply_layer(self.layer, self.stem(inputs))


class RegressionTask:
    def __init__(self, create_model):
        self.create_model = create_model
        create_optimizer = functools.partial(torch.optim.AdamW, lr=0.05, eps=1e-2, fused=True)
        self.recipe = TrainingRecipe(create_optimizer, batch_size=4, is_optimizer_per_tensor=True)

    def compute_losses(self, model, batch, generator=None):
        return (model(batch["inputs"]) - batch["inputs"]).square().mean((1, 2))


def create_linear():
    return nn.Linear(WIDTH, WIDTH)


WRITES = {
    "direct": lambda weight: weight.zero_(),
    "data": lambda weight: weight.data.clamp_(-0.01, 0.01),
    "view": lambda weight: weight.detach().T[1:].mul_(2),
    "mask": lambda weight: weight.data.__setitem__(weight > 0, 0),
    "out": lambda weight: torch.neg(weight, out=weight.data),
    "list": lambda weight: torch._foreach_mul_([weight.data], 2),
    "max_norm": lambda weight: nn.functional.embedding(torch.arange(4), weight, max_norm=0.1),
    "unchanged_value": lambda weight: weight.data.clamp_(-100, 100),
}
ARRAY_WRITES = {
    "numpy": lambda weight: weight.numpy().fill(0),
    "numpy-row": lambda weight: weight[1].detach().numpy().fill(0),
    "asarray": lambda weight: np.asarray(weight.data).fill(0),
    "from_numpy": lambda weight: torch.from_numpy(weight.detach().numpy()[1:]).zero_(),
    "dlpack": lambda weight: np.from_dlpack(weight.detach()).fill(0),
}


def create_state_dict(weights):
    return {name: torch.tensor(values) for name, values in weights.get_tensors().items()}


def create_plain_model(task, weights):
    model = task.create_model()
    model.load_state_dict(create_state_dict(weights), strict=False)  # Aliases are absent.
    return model
