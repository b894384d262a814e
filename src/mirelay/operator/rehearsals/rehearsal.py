"""Relays the operator's own examples offline, to predict a network (journal/rehearsal.md)."""

from collections.abc import Callable, Iterator
from statistics import fmean

import numpy as np

from mirelay.contributor.work import get_min_example_count
from mirelay.operator.configuration.specification import NetworkSpecification
from mirelay.operator.genesis.creation import create_initial_model
from mirelay.operator.genesis.directories import estimate_network
from mirelay.operator.genesis.estimates import DailyEstimate, Quality
from mirelay.operator.genesis.fitting import ModelFitter
from mirelay.operator.genesis.handoff_budget import derive_handoff_budget
from mirelay.operator.genesis.inputs import load_training_inputs
from mirelay.operator.genesis.model import InitialModel
from mirelay.operator.genesis.phases import PhaseRunner
from mirelay.operator.genesis.training import InitialTrainer
from mirelay.operator.rehearsals.forecasts import Rehearsal
from mirelay.operator.rehearsals.offline_chain import OfflineChain, TurnResult
from mirelay.protocol.config_files import ConfigError
from mirelay.tasks.data.skewed_collections import split_into_collections
from mirelay.tasks.task import Dataset, Indices
from mirelay.weights.model_weights import Weights, average_weights

_INITIAL_SHARE = 0.25  # Of the examples and steps. The other examples are new to the relay.
_SIZE_FACTORS = (0.5, 1, 0.5, 2)
_GROUP_CONCENTRATION = 0.3


def rehearse_network(
    specification: NetworkSpecification,
    turn_count: int,
    collection_size: int,
    phases: PhaseRunner,
    on_progress: Callable[[float], None],
) -> tuple[Rehearsal, DailyEstimate]:
    """Run at least `turn_count` turns. If the examples are too few, the relay is repeated."""
    inputs = load_training_inputs(specification, phases.add_cost)
    estimate = estimate_network(specification, inputs.weights.manifest)
    runner, dataset, seed = inputs.runner, inputs.training_data, specification.seed
    sizes = _list_sizes(
        len(dataset), turn_count, collection_size, get_min_example_count(runner.task)
    )
    alone = create_initial_model(specification, phases, inputs).training
    model = ModelFitter(specification, inputs, phases, _INITIAL_SHARE).fit_model()
    if alone is None or (start := model.training) is None:
        raise RuntimeError("a fitted model has no training summary")
    generator = np.random.default_rng(seed)
    indices = generator.permutation(len(dataset))  # `ModelFitter` has trained on the first ones.
    trainer = InitialTrainer(runner, model.recipe, dataset, inputs.secret_data)
    parameters = derive_handoff_budget(
        specification, inputs.weights.manifest, model.step_ms
    ).parameters
    results: list[TurnResult] = []
    qualities: list[Quality] = []

    def record_result(result: TurnResult) -> None:
        results.append(result)
        on_progress(min(len(results) / turn_count, 1))

    while len(results) < turn_count:
        collections = split_into_collections(
            dataset,
            generator.permutation(indices[-sizes.sum() :]),
            sizes,
            _GROUP_CONCENTRATION,
            generator,
        )
        chain = OfflineChain(runner, model, parameters, inputs.secret_data, seed=len(results))
        export = average_weights(_relay_collections(chain, dataset, collections, record_result))
        qualities.append(trainer.evaluate_weights(export))
    accuracies = [item.accuracy for item in qualities if item.accuracy is not None]
    rehearsal = Rehearsal(
        alone=alone,
        relay_start=start,
        relay_quality=Quality(
            fmean(item.loss for item in qualities), fmean(accuracies) if accuracies else None
        ),
        relay_turn_count=len(sizes),
        examples_per_turn=_count_used_examples(model, sizes) / len(sizes),
        turn_count=len(results),
        failure_reasons=sorted(result.reason for result in results if result.reason),
        credits_per_turn=fmean(max(result.credits, 0) for result in results),
        validator_cpu_s_per_turn=fmean(result.validation_s for result in results),
    )
    return rehearsal, estimate


def _list_sizes(example_count: int, turn_count: int, mean_size: int, min_size: int) -> Indices:
    """Return the sizes of at most `turn_count` disjoint collections."""
    sizes = np.maximum(mean_size * np.resize(_SIZE_FACTORS, turn_count), min_size).astype(np.int64)
    if sizes[0] > (available_count := int((1 - _INITIAL_SHARE) * example_count)):
        raise ConfigError(
            f"training_data has {example_count} examples, of which a rehearsal relays "
            f"{available_count}, but the smallest collection has {sizes[0]}."
        )
    return np.compress(sizes.cumsum() <= available_count, sizes)


def _count_used_examples(model: InitialModel, sizes: Indices) -> int:
    return int(sizes.clip(max=model.limits.step_count * model.recipe.batch_size).sum())


def _relay_collections(
    chain: OfflineChain,
    dataset: Dataset,
    collections: list[Indices],
    on_result: Callable[[TurnResult], None],
) -> Iterator[Weights]:
    """Run one turn on each collection, and yield the heads that an export would average."""
    step_count, recipe = chain.model.limits.step_count, chain.model.recipe
    for index, indices in enumerate(collections):
        child = chain.train_child(dataset, indices, step_count, seed=int(indices[0]))
        on_result(chain.submit_child(child))
        if len(collections) - index <= recipe.count_export_versions(len(collections)):
            yield chain.versions[-1]
