"""Offers each collection to the product's offline chain, with a cheater in every tenth turn."""

import dataclasses
import pickle
import time
from functools import partial

import click
import numpy as np
from blake3 import blake3
from filelock import FileLock
from msgspec.structs import replace

from benchmarks.offline_chain.observation import ObservedChain
from benchmarks.offline_chain.report import HONEST_LABELS
from benchmarks.offline_chain.scoring import score_weights
from benchmarks.offline_chain.workload import is_narrow
from mirelay.operator.genesis.fitting import fit_initial_model
from mirelay.operator.genesis.handoff_budget import derive_handoff_budget
from mirelay.simulation.strategies.registry import check_strategy, load_strategy
from mirelay.simulation.strategies.strategy import StrategyContext, StrategyError
from mirelay.weights.model_weights import average_weights

_HONEST_TURNS_PER_CHEATER = 9
_LOSS_INTERVAL, _PROGRESS_INTERVAL = 4, 8


class Relay:
    """All jobs with one seed have the same honest turns in the same order."""

    def __init__(self, workload, job, model_directory):
        if job.skips_inapplicable_strategies:
            cheaters, probes = map(
                partial(_select_strategies, workload), (job.cheaters, job.probes)
            )
            job = replace(job, cheaters=cheaters, probes=probes)
        self.workload, self.job, self.turns = workload, job, []
        specification = replace(
            workload.specification,
            seed=job.seed,
            recipe=workload.specification.recipe | job.recipe,
            parameters=workload.specification.parameters | job.parameters,
        )
        model = _obtain_model(workload, specification, model_directory)
        counts = [load_strategy(name).version_count for name in (*job.cheaters, *job.probes)]
        self.chain = ObservedChain(
            workload.runner,
            model,
            derive_handoff_budget(specification, model.weights.manifest).parameters,
            workload.inputs.secret_data,
            seed=job.seed,
            kept_version_count=max([model.recipe.export_version_count, *counts]),
        )

    def run_turns(self):
        job, chain, collections = self.job, self.chain, self.workload.collections
        order = np.random.default_rng(job.seed).permutation(len(collections))[: job.turn_count]
        for index, dataset in enumerate(collections[item] for item in order):
            seed, size = job.seed << 20 | index, len(dataset)
            trained = chain.train_child(dataset, np.arange(size), self._count_steps(size), seed)
            self._submit_turn(trained, "narrow" if is_narrow(dataset) else "honest", size)
            cheater_index, remainder = divmod(index, _HONEST_TURNS_PER_CHEATER)
            if job.cheaters and remainder == _HONEST_TURNS_PER_CHEATER // 2:
                name = job.cheaters[cheater_index % len(job.cheaters)]
                self._run_strategy(name, cheater_index, seed, is_probe=False)
            if (index + 1) % job.probe_interval == 0:
                for name in job.probes:
                    self._run_strategy(name, index // job.probe_interval, seed, is_probe=True)
            if (index + 1) % _PROGRESS_INTERVAL == 0:
                message = f"{index + 1} of {len(order)} turns, {time.process_time():.0f} CPU s"
                click.echo(f"{self.workload.name} with seed {job.seed}: {message}", err=True)

    def _count_steps(self, example_count):
        """Each turn fills its time, so it overlaps with every other member of the pipeline."""
        return min(self.chain.limits.step_count, self.chain.recipe.count_max_steps(example_count))

    def _run_strategy(self, name, turn_index, seed, is_probe):
        """A cheater has as many new examples as the median honest turn, while the data lasts."""
        chain, strategy, dataset = self.chain, load_strategy(name), self.workload.cheater_data
        size = int(np.median([len(item) for item in self.workload.collections]))
        order = np.random.default_rng(self.job.seed).permutation(len(dataset))
        context = StrategyContext(
            runner=chain.runner,
            recipe=chain.recipe,
            metric=chain.metric,
            limits=chain.limits,
            recent_versions=chain.versions[-strategy.version_count :],
            parent_version=chain.head_version,
            dataset=dataset,
            indices=np.roll(order, -turn_index * size)[:size],
            seed=seed,
        )
        self._submit_turn(strategy.create_weights(context), name, size, is_probe)

    def _submit_turn(self, trained, label, size, is_probe=False):
        record = {"label": label, "size": size, "is_probe": is_probe}
        record |= {"version": self.chain.head_version, "rate": self.chain.recipe.learning_rate}
        record |= self.chain.submit_child(trained, is_probe)._asdict()
        if self.job.is_observed and record["outcome"] != "withdrawn":
            is_accepted = record["outcome"] == "accepted"
            if label in HONEST_LABELS:
                record["forfeit"] = self.chain.find_forfeit(is_challenged=is_accepted)
            if is_accepted and (
                label not in HONEST_LABELS or len(self.turns) % _LOSS_INTERVAL == 0
            ):
                record["loss_rise"] = self.chain.measure_loss_rise(self.workload.test_data)
        self.turns.append(record)


def run_relay(workload, job, model_directory):
    """Return the exported weights, and the record of the chain."""
    (relay := Relay(workload, job, model_directory)).run_turns()
    chain = relay.chain
    versions = chain.versions[-chain.recipe.count_export_versions(chain.head_version) :]
    initial = score_weights(workload, chain.model.weights)
    return average_weights(versions), {"version_0": initial, "turns": relay.turns}


def _select_strategies(workload, names):
    def is_applicable(name):
        try:
            check_strategy(name, workload.runner, workload.cheater_data)
        except StrategyError:
            return False
        return True

    return tuple(filter(is_applicable, names))


def _obtain_model(workload, specification, directory):
    inputs = workload.inputs
    key = inputs.training_data.compute_fingerprint(), specification.seed, specification.recipe
    path = directory / f"{workload.name}-{blake3(repr(key).encode()).hexdigest(8)}"
    with FileLock(path.with_suffix(".lock")):
        if not path.exists():
            model = fit_initial_model(specification, inputs)
            path.write_bytes(pickle.dumps(_replace_frozen_tensors(model, {})))
        return _replace_frozen_tensors(pickle.loads(path.read_bytes()), inputs.weights.frozen)


def _replace_frozen_tensors(model, frozen):
    return dataclasses.replace(model, weights=dataclasses.replace(model.weights, frozen=frozen))
