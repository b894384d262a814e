"""Offers each collection to the product's offline chain, with a cheater in every tenth turn."""

import collections
import contextlib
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
from benchmarks.offline_chain.report import BLOCK_TURN_COUNT, HONEST_LABELS, describe_block
from benchmarks.offline_chain.scoring import score_weights
from benchmarks.offline_chain.workload import is_narrow, select_collections
from mirelay.operator.genesis.fitting import fit_initial_model
from mirelay.operator.genesis.handoff_budget import derive_handoff_budget
from mirelay.simulation.strategies.registry import check_strategy, load_strategy
from mirelay.simulation.strategies.strategy import StrategyContext, StrategyError
from mirelay.tasks.training.bias_refit import refit_biases
from mirelay.weights.average import RunningAverage

_HONEST_TURNS_PER_CHEATER = 9
_LOSS_INTERVAL = 4


class Relay:
    """All jobs with one seed have the same honest turns in the same order."""

    def __init__(self, workload, job, model_directory):
        if job.skips_inapplicable_strategies:
            cheaters, probes = map(
                partial(_select_strategies, workload), (job.cheaters, job.probes)
            )
            job = replace(job, cheaters=cheaters, probes=probes)
        self.workload, self.job, self.turns = workload, job, []
        self.blocks, self._block_turns, self._cpu_s = [], [], collections.Counter()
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
            kept_version_count=max(counts, default=1),
        )
        self._average = RunningAverage(model.weights.copy())

    def create_export(self, refits_biases=True):
        weights, workload = self._average.weights, self.workload
        if not refits_biases:
            return weights
        return refit_biases(workload.runner, weights, workload.inputs.secret_data)

    def run_turns(self):
        job, chain = self.job, self.chain
        for index, dataset in enumerate(select_collections(self.workload, job)):
            seed, size = job.seed << 20 | index, len(dataset)
            with self._time_phase("training"):
                trained = chain.train_child(dataset, np.arange(size), self._count_steps(size), seed)
            self._submit_turn(trained, "narrow" if is_narrow(dataset) else "honest", size)
            cheater_index, remainder = divmod(index, _HONEST_TURNS_PER_CHEATER)
            if job.cheaters and remainder == _HONEST_TURNS_PER_CHEATER // 2:
                name = job.cheaters[cheater_index % len(job.cheaters)]
                self._run_strategy(name, cheater_index, seed, is_probe=False)
            if (index + 1) % job.probe_interval == 0:
                for name in job.probes:
                    self._run_strategy(name, index // job.probe_interval, seed, is_probe=True)
        if any(not turn["is_probe"] for turn in self._block_turns):
            self._finish_block()

    @contextlib.contextmanager
    def _time_phase(self, name):
        start_s = time.process_time()
        yield
        self._cpu_s[name] += time.process_time() - start_s

    def _finish_block(self):
        """Score the export, and print the block's report to standard error."""
        with self._time_phase("scoring"):
            scores = score_weights(self.workload, self.create_export())
        block = {"version": self.chain.head_version, "scores": scores, "cpu_s": dict(self._cpu_s)}
        self.blocks.append(block)
        click.echo(describe_block(block, self._block_turns), err=True)
        self._block_turns, self._cpu_s = [], collections.Counter()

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
        with self._time_phase("strategies"):
            trained = strategy.create_weights(context)
        self._submit_turn(trained, name, size, is_probe)

    def _submit_turn(self, trained, label, size, is_probe=False):
        record = {"label": label, "size": size, "is_probe": is_probe}
        record |= {"version": self.chain.head_version, "rate": self.chain.recipe.learning_rate}
        with self._time_phase("codec"):
            record |= self.chain.submit_child(trained, is_probe)._asdict()
        self._cpu_s.update(codec=-record["validation_s"], validation=record["validation_s"])
        if self.chain.head_version > record["version"]:
            self._average.add_weights(self.chain.versions[-1])
        if self.job.is_observed and record["outcome"] != "withdrawn":
            is_accepted = record["outcome"] == "accepted"
            if label in HONEST_LABELS:
                record["forfeit"] = self.chain.find_forfeit(is_challenged=is_accepted)
            if is_accepted and (
                label not in HONEST_LABELS or len(self.turns) % _LOSS_INTERVAL == 0
            ):
                record["loss_rise"] = self.chain.measure_loss_rise(self.workload.test_data)
        self.turns.append(record)
        self._block_turns.append(record)
        if sum(not turn["is_probe"] for turn in self._block_turns) == BLOCK_TURN_COUNT:
            self._finish_block()


def run_relay(workload, job, model_directory):
    """Return the exported weights, and the record of the chain."""
    (relay := Relay(workload, job, model_directory)).run_turns()
    initial = score_weights(workload, relay.chain.model.weights)
    details = {"version_0": initial, "blocks": relay.blocks, "turns": relay.turns}
    return relay.create_export(), details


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
    fingerprints = [
        item.compute_fingerprint() for item in (inputs.training_data, inputs.secret_data)
    ]
    key = fingerprints, specification.seed, specification.recipe, specification.parameters
    path = directory / f"{workload.name}-{blake3(repr(key).encode()).hexdigest(8)}"
    with FileLock(path.with_suffix(".lock")):
        if not path.exists():
            model = fit_initial_model(specification, inputs)
            path.write_bytes(pickle.dumps(_replace_frozen_tensors(model, {})))
        return _replace_frozen_tensors(pickle.loads(path.read_bytes()), inputs.weights.frozen)


def _replace_frozen_tensors(model, frozen):
    return dataclasses.replace(model, weights=dataclasses.replace(model.weights, frozen=frozen))
