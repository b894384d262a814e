"""Measures how well a turn's public delta reveals whether it used a given example.

SPECIFICATION is that of `network init`, and each RECIPE a JSON object of overrides.
Four turns start from version 0 on disjoint examples of DATA, and each attack scores all of those
examples against each decoded delta.
"""

import json
from pathlib import Path

import click
import numpy as np
import torch
from msgspec.structs import replace
from torch.nn.functional import normalize

from mirelay.operator.configuration.specification import NetworkSpecification
from mirelay.operator.genesis.fitting import fit_initial_model
from mirelay.operator.genesis.handoff_budget import derive_handoff_budget
from mirelay.operator.genesis.inputs import load_training_inputs
from mirelay.operator.genesis.staging import stage_inputs
from mirelay.protocol.config_files import load_config
from mirelay.tasks.compute.backend import Backend
from mirelay.tasks.compute.heap import retain_freed_memory
from mirelay.tasks.metric.blob import decode_metric
from mirelay.tasks.metric.measurement import measure_metric
from mirelay.tasks.metric.settings import MetricSettings
from mirelay.tasks.training.recipe_training import train_recipe_turn
from mirelay.weights.segment import encode_turn

TURN_COUNT, SHADOW_COUNT = 4, 2
SPAN_MATRIX_COUNT = 3
ATTACK_METRIC = MetricSettings(input_strength=300.0, output_strength=300.0, rank=256)
ATTACK_EXAMPLE_COUNT = 512
FALSE_POSITIVE_RATE = 0.01


def create_templates(delta, public, attack, is_preconditioned):
    """Return the unit vectors that a member's gradient resembles, whitened in either metric."""
    whitened = public.multiply_tensor(delta, 0.5)
    gradient = public.multiply_tensor(delta, 1) if is_preconditioned else delta
    matrices = whitened, *map(orthogonalize, (whitened, attack.multiply_tensor(gradient, -0.5)))
    return normalize(torch.stack([item.flatten() for item in matrices])).half()


def orthogonalize(tensor):
    left, values, right = torch.linalg.svd(tensor.flatten(1), full_matrices=False)
    return left * (values / (values + values.median())).nan_to_num() @ right


def get_tall_matrix(tensor):
    matrix = tensor.flatten(1)
    return matrix if len(matrix) > matrix.shape[1] else matrix.T


class Attacker:
    """Knows the public metric, and has other examples of the same kind."""

    def __init__(self, inputs, parent, metric, turns, example_count):
        self.runner, self.parent, self.metric = inputs.runner, parent, metric
        own_data = inputs.training_data
        own_indices = np.random.default_rng(0).permutation(len(own_data))[:ATTACK_EXAMPLE_COUNT]
        self.own_metric = measure_metric(self.runner, parent, own_data, own_indices, ATTACK_METRIC)
        self.children, self.templates, self.spans = [child for _, child in turns], {}, {}
        tensors = parent.get_tensors()
        names = [name for name in metric.tensors if np.squeeze(tensors[name]).ndim > 1]
        for name in names:
            public, attack = metric.tensors[name], self.own_metric.tensors[name]
            deltas = [
                (torch.from_numpy(tensors[name] - child.get_tensors()[name]), recipe)
                for recipe, child in turns
            ]
            self.templates[name] = torch.stack(
                [create_templates(item, public, attack, x.is_preconditioned) for item, x in deltas]
            )
            if name in names[-SPAN_MATRIX_COUNT:]:
                tall = [get_tall_matrix(public.multiply_tensor(item, 0.5)) for item, _ in deltas]
                vectors = torch.linalg.svd(torch.stack(tall), full_matrices=False).U
                self.spans[name] = vectors[..., :example_count].mT.contiguous()

    def compute_features(self, dataset, indices):
        """Return each attack's features, with the shape (examples, turns, features)."""
        batches = (dataset.load_batch(index[None]) for index in indices)
        rows = self.runner.map_batches(self.parent, batches, self._compare_gradient)
        cosines, spans = (torch.stack(items).numpy() for items in zip(*rows, strict=True))
        before, *after = (
            np.log(self.runner.compute_losses(item, dataset, indices) + 1e-6)
            for item in (self.parent, *self.children)
        )
        return {
            "loss": (before - np.array(after)).T[..., None],
            "cosine": cosines[:, :, 0],
            "orthogonalized": cosines[:, :, 1],
            "whitened": cosines[:, :, 2],
            "span": spans,
        }

    def _compare_gradient(self, model, batch):
        with torch.enable_grad():
            loss = self.runner.task.compute_losses(model, batch, torch.Generator()).sum()
        parameters = [model.get_parameter(name) for name in self.templates]
        gradients = torch.autograd.grad(loss, parameters, materialize_grads=True)
        cosines, shares = [], []
        with torch.autocast("cpu", enabled=False):
            for (name, templates), gradient in zip(self.templates.items(), gradients, strict=True):
                public, own = (
                    item.tensors[name].multiply_tensor(gradient, -0.5)
                    for item in (self.metric, self.own_metric)
                )
                vectors = normalize(torch.stack([public, public, own]).flatten(1))
                cosines.append(torch.stack([(item * vectors).sum(dim=1) for item in templates]))
                if name in self.spans:
                    projection = self.spans[name] @ get_tall_matrix(vectors[0].view_as(public))
                    shares.append(projection.square().sum(dim=(1, 2)))
        return torch.stack(cosines, dim=-1), torch.stack(shares, dim=-1)


def subtract_shadows(features, is_member):
    """Subtract an example's mean in other turns that did not use it."""
    results = np.empty_like(features)
    for example, turn in np.ndindex(is_member.shape):
        others = np.roll(np.arange(TURN_COUNT), -turn)[1:]
        shadows = others[~is_member[example, others]][:SHADOW_COUNT]
        results[example, turn] = features[example, turn] - features[example, shadows].mean(axis=0)
    return results


def fit_scores(features, is_member):
    """Score each half of the examples with a linear discriminant from the other half."""
    features = (features - features.mean((0, 1))) / (features.std((0, 1)) + 1e-12)
    scores, is_even = np.empty(is_member.shape), np.arange(len(features)) % 2 == 0
    for is_fitted in (is_even, ~is_even):
        rows, labels = np.concatenate(features[is_fitted]), is_member[is_fitted].ravel()
        covariance = np.cov(rows[~labels].T) + 0.05 * np.eye(rows.shape[1])
        direction = np.linalg.solve(covariance, rows[labels].mean(0) - rows[~labels].mean(0))
        scores[~is_fitted] = features[~is_fitted] @ direction / (rows @ direction).std()
    return scores


def summarize_scores(scores, is_member):
    members, others = scores[is_member], scores[~is_member]
    return {
        "auc": round(float((members[:, None] > others).mean()), 3),
        "recognized": round(
            float((members > np.quantile(others, 1 - FALSE_POSITIVE_RATE)).mean()), 3
        ),
    }


def measure_leakage(specification, inputs, dataset, overrides, example_count):
    model = fit_initial_model(specification, inputs)
    parent, metric = model.weights, decode_metric(model.metric_blob, model.weights.manifest)
    indices = np.random.default_rng(specification.seed).choice(
        len(dataset), (TURN_COUNT, example_count), replace=False
    )
    bit_count = derive_handoff_budget(
        specification, model.weights.manifest
    ).parameters.bits_per_parameter
    turns = []
    for recipe in (replace(model.recipe, **item) for item in overrides):
        for part in indices:
            arguments = inputs.runner, recipe, [parent], 0, dataset, part
            trained = train_recipe_turn(*arguments, metric=metric)
            turns.append((recipe, encode_turn(parent, "0" * 64, 1, trained, bit_count)[1]))
    attacker = Attacker(inputs, parent, metric, turns, example_count)
    features = attacker.compute_features(dataset, indices.ravel())
    features["all"] = np.concatenate(list(features.values()), axis=-1)
    is_member = np.eye(TURN_COUNT, dtype=bool).repeat(example_count, axis=0)
    for index, item in enumerate(overrides):
        span = slice(index * TURN_COUNT, (index + 1) * TURN_COUNT)
        result = {"name": specification.name, "optimizer": turns[span][0][0].optimizer} | item
        for name, values in features.items():
            both = values[:, span], subtract_shadows(values[:, span], is_member)
            scores = fit_scores(np.concatenate(both, axis=-1), is_member)
            result[name] = summarize_scores(scores, is_member)
        click.echo(json.dumps(result))


@click.command(help=__doc__)
@click.argument("specification", type=click.Path(exists=True, path_type=Path))
@click.argument("data", type=click.Path(exists=True, path_type=Path))
@click.argument("recipes", nargs=-1, required=True, type=json.loads, metavar="RECIPE...")
@click.option("--example-count", default=128, show_default=True, help="Of one turn.")
@click.option("--precision", type=click.Choice(["bfloat16", "float32"]), default="bfloat16")
def main(specification, data, recipes, example_count, precision):
    retain_freed_memory()
    with stage_inputs(load_config(specification, NetworkSpecification)) as staged:
        runner = (inputs := load_training_inputs(staged)).runner
        runner.training_backend = runner.evaluation_backend = Backend(precision=precision)
        measure_leakage(staged, inputs, runner.task.load_dataset(data), recipes, example_count)


if __name__ == "__main__":
    main()
