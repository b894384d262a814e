import torch
from torch import nn

from mirelay.tasks.models.model_state import bind_weights, create_manifest, read_weights
from mirelay.tasks.models.random_state import GlobalRandomState
from mirelay.tasks.pretrained.prefix_cache import PrefixCache
from mirelay.tasks.pretrained.tuning import configure_tuning

INPUTS = torch.linspace(-1, 1, 24).view(6, 4)


class Network(nn.Module):
    def __init__(self, has_skip_connection=False):
        super().__init__()
        self.blocks = nn.ModuleList(
            nn.Sequential(nn.Linear(4, 4), nn.BatchNorm1d(4), nn.Dropout(), nn.Linear(4, 4))
            for _ in range(3)
        )
        self.has_skip_connection = has_skip_connection

    def forward(self, inputs):
        first = self.blocks[0](inputs)
        return self.blocks[2](self.blocks[1](first)) + self.has_skip_connection * first


class CachedModel:
    def __init__(self, **options):
        with GlobalRandomState(0).activate():
            self.model = configure_tuning(Network(**options), ["blocks.2"]).eval()
        self.weights = read_weights(self.model, create_manifest(self.model))
        self.cache = PrefixCache()
        self.cache.attach_model(self.model, lambda model: model(INPUTS[:1]))

    def run_model(self, inputs):
        """Return the number of computed rows, and whether the result equals the uncached one."""
        model, counts = self.model, []
        with bind_weights(model, self.weights):
            expected = model.eval()(inputs)
            model.blocks[0].train()  # Its dropout must not reach an entry.
            with model.blocks[0][0].register_forward_pre_hook(
                lambda _, args: counts.append(len(*args))
            ):
                actual = self.cache.run_model(model, inputs, lambda rows: model(inputs[rows]))
        return sum(counts), actual.allclose(expected, atol=1e-6)
