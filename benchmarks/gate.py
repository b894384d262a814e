"""Runs honest contributors and cheaters of a real-data scenario offline (docs/strategies.md).

All chains of one seed have the same honest turns, so the chain `honest` shows the model with the
cheaters' turns skipped. Each chain prints one JSON line. Run with OMP_NUM_THREADS=1:

python benchmarks/gate.py SCENARIO --data DATA --seed 1 --chains honest mix noise >> chains.jsonl
python benchmarks/gate_report.py chains.jsonl
"""

import argparse
import itertools
import json
import math
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
from gate_chain import Chain
from msgspec.structs import replace

from mirelay.contributor.pacing import MIN_STEP_COUNT
from mirelay.contributor.work import MIN_EXAMPLE_COUNT
from mirelay.protocol.config_files import load_config
from mirelay.simulation.data.subsets import create_subset
from mirelay.simulation.preparation import prepare_inputs
from mirelay.simulation.scenario import HONEST, Scenario
from mirelay.simulation.strategies.registry import BUILT_IN_STRATEGIES, check_strategy
from mirelay.simulation.strategies.strategy import StrategyError
from mirelay.tasks.backend_selection import select_evaluation_backend, select_training_backend
from mirelay.tasks.heap import retain_freed_memory

MIN_CHEATER_EXAMPLE_COUNT = 512  # Per turn.
HONEST_TURNS_PER_CHEATER_TURN = 4
LOSS_INTERVAL = 16


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("scenario", type=Path)
    add("--data", required=True)
    add("--checkpoint")
    add("--seed", type=int, default=0)
    add("--model-directory", type=Path, help="saves version 0 of this seed, or loads it")
    add("--chains", nargs="*", default=[HONEST], help="honest, mix, or strategies joined by +")
    add("--turn-count", type=int, help="honest turns per chain; default: one per collection")
    add("--probes", nargs="*", default=[], help="strategies to judge without entering the chain")
    add("--probe-interval", type=int, default=10)
    return parser.parse_args()


class Experiment:
    def __init__(self, arguments, directory):
        self.arguments, scenario = arguments, load_config(arguments.scenario, Scenario)
        scenario = replace(
            scenario,
            seed=arguments.seed,
            task=replace(scenario.task, checkpoint=arguments.checkpoint),
            dataset=replace(scenario.dataset, path=arguments.data),
        )
        self.inputs = inputs = prepare_inputs(scenario, directory, arguments.model_directory)
        runner, model = inputs.runner, inputs.model
        datasets = map(runner.task.load_dataset, inputs.contributor_data.collection_paths)
        self.collections = [item for item in datasets if len(item) >= MIN_EXAMPLE_COUNT]
        training_data = runner.task.load_dataset(inputs.specification.training_data)
        select_training_backend(runner, model.weights, training_data)
        norm = model.calibration.typical_norm
        select_evaluation_backend(runner, model.weights, training_data, delta_norm=norm)
        generator = np.random.default_rng(arguments.seed)
        speeds = generator.lognormal(0, scenario.cpu_spread, len(self.collections)).clip(max=1)
        budgets = model.calibration.step_count * speeds
        self.step_budgets = [max(MIN_STEP_COUNT, math.ceil(budget)) for budget in budgets]
        self.seeds = generator.integers(1 << 60, size=len(speeds)).tolist()
        parts = [item.indices for item in self.collections]
        self.cheater_size = size = max(
            MIN_CHEATER_EXAMPLE_COUNT, sum(map(len, parts)) // len(parts)
        )
        # First the examples that honest turns use first, then those that no honest turn uses.
        unused = parts[arguments.turn_count or len(parts) :]
        indices = np.concatenate([np.concatenate(parts)[:size], *unused])
        self.cheater_data = create_subset(self.collections[0].source, indices)
        names = sorted(BUILT_IN_STRATEGIES.keys() - {"full-turn", "sabotage", "repair"})
        self.mix = generator.permutation(list(filter(self.is_applicable, names))).tolist()

    def is_applicable(self, name):
        try:
            check_strategy(name, self.inputs.runner, self.cheater_data)
        except StrategyError as error:
            print(f"Skipped: {error}", file=sys.stderr)
            return False
        return True

    def run_cheater_turn(self, chain, name, turn_index, is_probe=False):
        seed, size = self.seeds[turn_index] + 1, self.cheater_size
        interval = self.arguments.probe_interval if is_probe else HONEST_TURNS_PER_CHEATER_TURN
        start = (turn_index // interval + 1) * size
        if start + size > len(self.cheater_data):
            sys.exit("No unused examples remain for the cheaters. Pass a lower --turn-count.")
        indices = start + np.random.default_rng(seed).permutation(size)
        child = chain.create_cheater_child(name, self.cheater_data, indices, seed)
        return {"behavior": name, **chain.submit_child(child, is_probe)}

    def run_chain(self, name):
        arguments, chain = self.arguments, Chain(self.inputs, self.arguments.seed)
        cheaters = itertools.cycle(self.mix if name == "mix" else name.split("+"))
        turns, probes, losses = [], [], {0: chain.compute_export_loss()}
        collections = self.collections[: arguments.turn_count]
        for index, dataset in enumerate(collections):
            start_s, count = time.process_time(), index + 1
            child = chain.train_honest_child(dataset, self.step_budgets[index], self.seeds[index])
            record = {"example_count": len(dataset), "training_s": time.process_time() - start_s}
            turns.append({"behavior": HONEST, **record, **chain.submit_child(child)})
            if name != HONEST and count % HONEST_TURNS_PER_CHEATER_TURN == 0:
                turns.append(self.run_cheater_turn(chain, next(cheaters), index))
            if count % arguments.probe_interval == 0:
                for item in arguments.probes:
                    probes.append(self.run_cheater_turn(chain, item, index, is_probe=True))
            if count % LOSS_INTERVAL == 0 or count == len(collections):
                losses[count] = chain.compute_export_loss()
        return {"chain": name, "losses": losses, "turns": turns, "probes": probes}


def main():
    arguments = parse_arguments()
    retain_freed_memory()
    with tempfile.TemporaryDirectory() as directory:
        experiment = Experiment(arguments, Path(directory))
        arguments.probes = list(filter(experiment.is_applicable, arguments.probes))
        for name in arguments.chains:
            if name in (HONEST, "mix") or all(map(experiment.is_applicable, name.split("+"))):
                identity = {"task": arguments.scenario.stem, "seed": arguments.seed}
                print(json.dumps(identity | experiment.run_chain(name)), flush=True)


if __name__ == "__main__":
    main()
