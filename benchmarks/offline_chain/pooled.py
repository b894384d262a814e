"""The baselines: ordinary training on all honest examples, or on the operator's alone."""

import numpy as np

from benchmarks.offline_chain.jobs import OperatorJob
from benchmarks.offline_chain.workload import JoinedDataset, select_collections
from mirelay.operator.genesis.head import compute_features, fit_head
from mirelay.tasks.metric.measurement import METRIC_EXAMPLE_COUNT, measure_metric
from mirelay.tasks.training.bias_refit import find_head
from mirelay.tasks.training.recipe import create_recipe
from mirelay.tasks.training.recipe_training import start_recipe_session

_WARMUP_SHARE = 0.05
_METRIC_STEP_SHARES = 0.04, 0.25


def train_pooled(workload, job):
    """Train on shuffled examples with a linear warm-up and decay."""
    runner, weights = workload.runner, _fit_output_layer(workload)
    collections = [] if isinstance(job, OperatorJob) else select_collections(workload, job)
    dataset = JoinedDataset([workload.inputs.training_data, *collections])
    overrides = {"label_counts": [], "uses_training_loss": False} | job.recipe
    recipe = create_recipe(runner.task, overrides, is_pretrained=workload.inputs.is_pretrained)
    generator = np.random.default_rng(job.seed)
    order = np.concatenate([generator.permutation(len(dataset)) for _ in range(job.epoch_count)])
    steps = np.arange(step_count := len(order) // recipe.batch_size)
    factors = np.minimum((steps + 1) / (_WARMUP_SHARE * step_count), 1 - steps / step_count)
    # A preconditioned optimizer has no state, so each stage starts a session with a new metric.
    shares, metric = _METRIC_STEP_SHARES if recipe.is_preconditioned else (), None
    for stage in filter(len, np.split(steps, [int(share * step_count) for share in shares])):
        unread = order[stage[0] * recipe.batch_size :]
        if recipe.is_preconditioned:
            sample = unread[:METRIC_EXAMPLE_COUNT]
            metric = measure_metric(runner, weights, dataset, sample, recipe.metric)
        with start_recipe_session(
            runner, recipe, weights, dataset, unread, seed=job.seed, metric=metric
        ) as session:
            for step in stage:
                session.run_step(float(factors[step]))
            weights = session.get_live_weights()
    return weights


def _fit_output_layer(workload):
    runner, weights, is_pretrained, *datasets = workload.inputs
    if not (is_pretrained and (name := find_head(runner, weights, datasets[0]))):
        return weights
    features = (
        compute_features(runner, weights, name, item, np.arange(len(item))) for item in datasets
    )
    return fit_head(weights, name, *features, new_head_scale=0.5)
