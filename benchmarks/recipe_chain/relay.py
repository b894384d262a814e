"""Offers every collection to one chain, and scores its export."""

import collections
import contextlib
import time

import numpy as np

from benchmarks.recipe_chain.chains import NewGateChain, OldGateChain, UngatedChain
from benchmarks.recipe_chain.cheaters import create_cheater_weights, find_target_class
from benchmarks.recipe_chain.experiment import is_narrow
from benchmarks.recipe_chain.library.rate_steering import (
    compute_rate_multiplier,
    measure_best_scale,
)
from benchmarks.recipe_chain.training import PreconditionedRunner, compute_rate_factor, train_turn
from mirelay.weights.model_weights import average_weights

CHAIN_TYPES = {"none": UngatedChain, "old": OldGateChain, "new": NewGateChain}
HONEST_TURNS_PER_CHEATER, PROBE_INTERVAL = 9, 24
STEERING_INTERVAL, STEERING_TRIAL_COUNT, STEERING_LABEL_COUNT = 8, 3, 4096


class Relay:
    def __init__(self, experiment):
        self.experiment, self.job = experiment, experiment.job
        self.durations_s, self.turns, self.rates = collections.Counter(), [], []
        self.is_new_recipe = self.job.recipe is None
        if self.is_new_recipe:
            self.runner = PreconditionedRunner(experiment)
            self.recipe = self.runner.recipe
            with self.measure_duration("metric"):
                self.runner.refresh_metric(experiment.initial_weights)
            self.runner.rate *= compute_rate_factor(self.job, 0)
        else:
            self.runner, self.recipe = experiment.runner, experiment.fit_old_recipe(self.job.recipe)
        self.chain = CHAIN_TYPES[self.job.gate](experiment, self.runner, self.recipe)
        self.rate, self._prepared_version = self.job.rate, None
        self._generator = np.random.default_rng(self.job.seed)

    @contextlib.contextmanager
    def measure_duration(self, name):
        start_s = time.process_time()
        yield
        self.durations_s[name] += time.process_time() - start_s

    def prepare_version(self):
        """Do the validators' periodic work for the new recipe and gate."""
        job, chain, version = self.job, self.chain, self.chain.head_version
        if not self.is_new_recipe or version == self._prepared_version:
            return
        self._prepared_version = version
        if version and version in job.metric_versions:
            with self.measure_duration("metric"):
                self.runner.refresh_metric(chain.versions[-1])
        if job.is_steered and version % STEERING_INTERVAL == 0:
            with self.measure_duration("steering"):
                self.steer_rate(version)
        self.runner.rate = self.rate * compute_rate_factor(job, version)
        if job.gate == "new":
            with self.measure_duration("references"):
                chain.refresh_gate()

    def steer_rate(self, version):
        """Version 0 has no history, so validators train trial turns that they then discard."""
        secret_data, versions, job = self.experiment.secret_data, self.chain.versions, self.job
        example_count = STEERING_LABEL_COUNT // secret_data.labels[0].numel()
        for _ in range(1 if version else STEERING_TRIAL_COUNT):
            indices, end = self._generator.permutation(len(secret_data)), versions[-1]
            if version == 0:
                trained, indices = np.split(indices, [job.batch_size])
                self.runner.rate = self.rate * compute_rate_factor(job, 0)
                end = train_turn(self.runner, self.recipe, versions, 0, secret_data, trained)
            start = versions[-STEERING_INTERVAL - 1 :][0]
            scale = measure_best_scale(
                self.runner, start, end, secret_data, indices[:example_count]
            )
            self.rate *= compute_rate_multiplier(scale, job.target_scale)
            self.rates.append((version, scale, self.rate))

    def run_honest_turn(self, index):
        self.prepare_version()
        chain, dataset, indices = (
            self.chain,
            self.experiment.dataset,
            self.experiment.collections[index],
        )
        versions = chain.versions[-self.job.depth :]
        if self.job.metric_source == "local":
            with self.measure_duration("metric"):
                self.runner.refresh_metric(versions[0], dataset.select_examples(indices))
        with self.measure_duration("training"):
            trained = train_turn(
                self.runner, self.recipe, versions, chain.head_version, dataset, indices
            )
        self.submit_turn(trained, "narrow" if is_narrow(index) else "honest", size=len(indices))

    def run_cheating_turn(self, label, turn_index, is_probe):
        self.prepare_version()
        with self.measure_duration("cheating"):
            name = label.partition("@")[0]
            trained = create_cheater_weights(
                self.experiment, self.chain, self.recipe, name, turn_index
            )
        self.submit_turn(trained, label, is_probe=is_probe)

    def submit_turn(self, trained, label, *, size=0, is_probe=False):
        record = {
            "label": label,
            "version": self.chain.head_version,
            "size": size,
            "is_probe": is_probe,
        }
        with self.measure_duration("gate_and_codec"):
            self.turns.append(
                record
                | self.chain.submit_turn(trained, is_probe, float(label.partition("@")[2] or 0))
            )


def run_relay(experiment):
    relay, job = Relay(experiment), experiment.job
    for index in range(len(experiment.collections)):
        relay.run_honest_turn(index)
        turn_index, remainder = divmod(index, HONEST_TURNS_PER_CHEATER)
        if job.cheaters and remainder == HONEST_TURNS_PER_CHEATER // 2:
            relay.run_cheating_turn(job.cheaters[turn_index % len(job.cheaters)], turn_index, False)
        if index % PROBE_INTERVAL == PROBE_INTERVAL - 3:
            for label in job.probes:
                relay.run_cheating_turn(label, len(experiment.collections) + index, True)
    chain = relay.chain
    export = average_weights(
        chain.versions[-relay.recipe.count_export_versions(chain.head_version) :]
    )
    layers = relay.runner.metric.values() if relay.is_new_recipe else ()
    return experiment.score_weights(export) | {
        "initial_accuracy": experiment.score_weights(experiment.initial_weights)["accuracy"],
        "metric_value_count": sum(
            item.inputs.value_count + item.outputs.value_count for item in layers
        ),
        "target_class": find_target_class(experiment),
        "learning_rate": relay.recipe.learning_rate or relay.rate,
        "durations_s": relay.durations_s,
        "rates": relay.rates,
        "turns": relay.turns,
    }
