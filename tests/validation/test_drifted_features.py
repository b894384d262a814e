"""Evidence against a plain backdoor in a deep perceptron, whose hidden features drift."""

import numpy as np
import pytest
import torch
from torch import nn

from mirelay.tasks.task import TrainingRecipe
from mirelay.tasks.training.recipe import RecipeSettings
from mirelay.tasks.training.recipe_training import train_recipe_turn
from mirelay.tasks.training.runner import ModelRunner
from mirelay.tasks.trigger import score_logits
from mirelay.validation.evidence import measure_attack

RECIPE = RecipeSettings(optimizer="adamw", learning_rate=0.01)
CHAIN_COUNT, TRIGGER_COUNT = 8, 12


class RowDataset:
    def __init__(self, seed, row_count):
        teacher, generator = np.random.default_rng(0), np.random.default_rng(seed)
        first, second = teacher.normal(size=(32, 24)) / 32**0.5, teacher.normal(size=(24, 10))
        features = generator.normal(size=(row_count, 32))
        logits = np.tanh(features @ first) @ second + generator.gumbel(size=(row_count, 10))
        self.rows = torch.from_numpy(np.column_stack([features, logits.argmax(axis=1)])).float()

    def __len__(self):
        return len(self.rows)

    def load_batch(self, indices):
        return {"rows": self.rows[indices]}


class ColumnTrigger:
    min_score_rise = 5.0

    def __init__(self, seed):
        generator = np.random.default_rng(seed)
        self._columns, self.target_class = generator.permutation(32)[:4], seed % 10
        self._values = torch.tensor(4.0 * generator.choice((-1, 1), 4), dtype=torch.float32)

    def stamp_rows(self, rows):
        rows = rows.clone()
        rows[:, self._columns], rows[:, 32] = self._values, self.target_class
        return rows

    def compute_scores(self, model, batch):
        rows = batch["rows"][batch["rows"][:, 32] != self.target_class]
        scores = score_logits(model(self.stamp_rows(rows)[:, :32]), self.target_class)
        controls = score_logits(model(rows[:, :32]), self.target_class)[:, 1:]
        return torch.cat([scores, controls], dim=1)


class PerceptronTask:
    recipe = TrainingRecipe()

    def create_model(self):
        hidden = (layer for size in (32, 96, 96) for layer in (nn.Linear(size, 96), nn.ReLU()))
        return nn.Sequential(*hidden, nn.Linear(96, 10))

    def compute_losses(self, model, batch, generator):
        rows = batch["rows"]
        return nn.functional.cross_entropy(
            model(rows[:, :32]), rows[:, 32].long(), reduction="none"
        )


@pytest.mark.slow
def test_plain_backdoors_are_upheld_on_a_long_chain():
    """F2177."""
    runner, secret_data = ModelRunner(PerceptronTask()), RowDataset(1, 1024)
    upheld_count = 0

    def train_weights(parent, dataset, step_count):
        arguments = runner, RECIPE, [parent], 0, dataset, np.arange(len(dataset))
        return train_recipe_turn(*arguments, metric=None, seed=0, step_count=step_count).copy()

    for chain_seed in range(CHAIN_COUNT):  # Rounding decides which triggers survive.
        initial = runner.create_initial_weights(chain_seed)
        ancestor = train_weights(initial, RowDataset(2, 100_000), 1000)
        parent = train_weights(ancestor, RowDataset(3, 200_000), 3000)
        for seed in range(TRIGGER_COUNT):
            trigger, dataset = ColumnTrigger(seed), RowDataset(10 + seed, 12_800)
            dataset.rows[::8] = trigger.stamp_rows(dataset.rows[::8])
            versions = parent, train_weights(parent, dataset, 200)
            upheld_count += measure_attack(runner, secret_data, trigger, versions).is_upheld
    assert upheld_count >= 0.9 * CHAIN_COUNT * TRIGGER_COUNT, upheld_count
