"""Runs the relay of a real-data scenario offline, on a simulated clock (journal/recipe.md).

The sessions, the codec and the split are the product's. There is no gate. Times are in turns, and
one turn lasts `step_count` measured steps of the ideal relay. Each run prints one JSON line.

python benchmarks/overlapped_chain.py SCENARIO --data DATA --mode ideal >> runs.jsonl
python benchmarks/overlapped_chain.py SCENARIO --data DATA --recipe rebase_alpha=1 >> runs.jsonl
python benchmarks/overlapped_report.py runs.jsonl
"""

import argparse
import bisect
import collections
import json
import math
import statistics
import time
import tomllib
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
from offline import BITS_PER_PARAMETER

from mirelay.simulation.data.settings import DatasetSettings
from mirelay.simulation.data.split import split_dataset
from mirelay.simulation.data.subsets import create_subset
from mirelay.simulation.observers.scoring import ScoringSet
from mirelay.tasks.backend import Backend
from mirelay.tasks.checkpoint import load_checkpoint
from mirelay.tasks.recipe import create_recipe
from mirelay.tasks.recipe_fitting import fit_recipe
from mirelay.tasks.recipe_training import run_recipe_step, start_recipe_session
from mirelay.tasks.registry import load_task
from mirelay.tasks.runner import ModelRunner
from mirelay.validation.calibrator import calibrate_gate
from mirelay.weights.model_weights import average_weights
from mirelay.weights.segment import encode_turn

WARMUP_SPEEDUP = 2  # Of the calibration's steps over the ideal relay's.
DEFAULT_STEP_COUNT = 48  # Of the ideal relay's turn, for a scenario that sets none.
IDEAL_EXPORT_VERSION_COUNT = 8
TIMED_STEP_COUNT = 16
MAX_MEMBER_COUNT = 128  # Examples of one turn in the membership test.


class Turn(NamedTuple):
    indices: np.ndarray
    step_versions: list[int]  # The newest version that the member has at each step.
    end_time: float


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("scenario", type=Path)
    add("--data", type=Path, required=True)
    add("--checkpoint", type=Path)
    add("--seed", type=int, default=0)
    add("--mode", choices=("relay", "ideal"), default="relay")
    add("--recipe", nargs="*", default=[], help="overrides in TOML, such as epoch_limit=3")
    add("--precision", choices=("bfloat16", "float32"), default="bfloat16")
    add("--depth", type=int, default=4)
    add("--turn-duration", type=float, default=1.0)
    add("--delay", type=float, default=0.21, help="until successors have a finished version")
    add("--head-duration", type=float, default=0.0, help="the minimum time trained on the head")
    add("--dropout", type=float, default=0.15, help="the share of turns that give no version")
    add("--bits", type=float, default=BITS_PER_PARAMETER)
    add("--collection-count", type=int, help="use only the first collections")
    add("--round-count", type=int, default=1, help="turns on each collection")
    add("--max-example-count", type=int, help="truncate each collection")
    add("--dataset", nargs="*", default=[], help="overrides of the scenario's dataset table")
    add("--ideal-options", nargs="*", default=[], help="task options of the ideal relay")
    arguments = parser.parse_args()
    changes = {
        name: value for name, value in vars(arguments).items() if value != parser.get_default(name)
    }
    return arguments, changes


def parse_settings(lines):
    return tomllib.loads("\n".join(lines))


class Experiment:
    def __init__(self, arguments):
        self.arguments = arguments
        scenario = tomllib.loads(arguments.scenario.read_text("utf-8"))
        name, options = scenario["task"]["name"], scenario["task"].get("options", {})
        task = load_task(name, options)
        self.runner = ModelRunner(task)
        self.runner.evaluation_backend = Backend()
        ideal_options = options | scenario.get("reference", {}).get("task_options", {})
        ideal_options |= parse_settings(arguments.ideal_options)
        self.ideal_runner = ModelRunner(load_task(name, ideal_options))
        self.step_count = scenario.get("reference", {}).get("step_count", DEFAULT_STEP_COUNT)
        self.dataset = task.load_dataset(arguments.data)
        settings = msgspec.convert(
            scenario["dataset"] | parse_settings(arguments.dataset), DatasetSettings
        )
        self.split = split_dataset(self.dataset, settings, arguments.seed)
        self.test_set = ScoringSet(task, create_subset(self.dataset, self.split.test))
        generator, count = np.random.default_rng(arguments.seed), len(self.split.collections)
        order = list(range(count))[: arguments.collection_count] * arguments.round_count
        self.cpu_speeds = generator.lognormal(0, scenario["cpu_spread"], count).clip(max=1)[order]
        self.is_dropped = generator.random(count)[order] < arguments.dropout
        # The split leaves a collection nearly sorted by class, and a contributor shuffles it.
        shuffled = [generator.permutation(indices) for indices in self.split.collections]
        self.collections = [shuffled[index][: arguments.max_example_count] for index in order]
        runner, path, seed = self.runner, arguments.checkpoint, arguments.seed
        runner.training_backend = Backend(precision="bfloat16")
        weights = path and load_checkpoint(runner, path, seed)
        training_data = create_subset(self.dataset, self.split.training)
        fields = scenario.get("recipe", {})
        recipe = fit_recipe(runner, training_data, fields, seed=seed, pretrained_weights=weights)
        # A fixed step count gives all runs of a scenario and seed the same version 0.
        example_count = WARMUP_SPEEDUP * self.step_count * self.ideal_runner.task.recipe.batch_size
        self.initial_weights = calibrate_gate(
            runner,
            recipe,
            training_data=training_data,
            secret_data=create_subset(self.dataset, self.split.secret),
            turn_seconds=math.inf,
            bits_per_parameter=BITS_PER_PARAMETER,
            seed=seed,
            step_count=example_count // recipe.batch_size,
            initial_weights=weights,
        ).weights
        self.recipe = create_recipe(
            task, msgspec.to_builtins(recipe) | parse_settings(arguments.recipe)
        )
        self.runner.training_backend = Backend(precision=arguments.precision)

    def start_session(self, recipe, parent, indices):
        return start_recipe_session(
            self.runner, recipe, parent, self.dataset, indices, seed=int(indices[0])
        )

    def measure_step_duration(self):
        """Alternate both kinds of step, so that a change in load affects them equally."""
        weights, indices, ratios = self.initial_weights, self.split.training, []
        with (
            self.start_session(self.recipe, weights, indices) as session,
            self.ideal_runner.start_session(weights, self.dataset, indices, seed=0) as ideal,
        ):
            for _ in range(TIMED_STEP_COUNT):
                start_s = time.perf_counter()
                session.run_step()
                middle_s = time.perf_counter()
                ideal.run_step()
                ratios.append((middle_s - start_s) / (time.perf_counter() - middle_s))
        return statistics.median(ratios) / self.step_count

    def plan_turns(self, step_duration):
        """A member whose steps do not fill the turn runs them last, or ends early at depth 1."""
        arguments, turns, arrival_times, start_time = self.arguments, [], [0.0], 0.0
        duration, depth = arguments.turn_duration, arguments.depth
        end_times = collections.deque([0.0] * depth, depth)
        for index, indices in enumerate(self.collections):
            member_step_duration = step_duration / self.cpu_speeds[index]
            step_count = min(
                math.ceil(duration / member_step_duration),
                self.recipe.count_max_steps(len(indices)),
            )
            if depth == 1:
                end_time = max(end_times[0], arrival_times[-1]) + step_count * member_step_duration
            else:
                start_time = max(start_time, end_times[0])
                head_duration = max(arguments.head_duration, member_step_duration)
                end_time = max(start_time + duration, arrival_times[-1] + head_duration)
                start_time += duration / depth
            end_times.append(end_time)
            if not self.is_dropped[index]:
                times = end_time - member_step_duration * np.arange(step_count, 0, -1) + 1e-9
                versions = [max(0, bisect.bisect(arrival_times, item) - 1) for item in times]
                turns.append(Turn(indices, versions, end_time))
                arrival_times.append(end_time + arguments.delay)
        return turns

    def run_relay(self, step_duration):
        """Yield the time, weights and examples of each version."""
        recipe, versions = self.recipe, {0: self.initial_weights}
        turns = self.plan_turns(step_duration)
        for head, turn in enumerate(turns):
            oldest_version = min(later_turn.step_versions[0] for later_turn in turns[head:])
            versions = {key: item for key, item in versions.items() if key >= oldest_version}
            version = turn.step_versions[0]
            with self.start_session(recipe, versions[version], turn.indices) as session:
                for step_version in turn.step_versions:
                    for old in range(version, step_version):
                        session.rebase(versions[old], versions[old + 1], recipe.rebase_alpha)
                    version = step_version
                    run_recipe_step(session, recipe, version)
                weights, parent = session.take_snapshot(), versions[head]
            _, child = encode_turn(parent, parent.compute_hash(), 1, weights, self.arguments.bits)
            versions[head + 1] = child
            indices = turn.indices[: session.used_example_count]
            yield turn.end_time + self.arguments.delay, child, indices

    def run_ideal_relay(self):
        runner, weights, turn_count = self.ideal_runner, self.initial_weights, 0
        example_count = runner.count_required_examples(self.step_count)
        for index, collection in enumerate(self.collections):
            if len(collection) >= example_count:
                result = runner.train_turn(
                    weights,
                    self.dataset,
                    collection[:example_count],
                    step_count=math.ceil(self.step_count * self.cpu_speeds[index]),
                    time_limit_s=math.inf,
                    seed=index,
                )
                weights, turn_count = result.weights, turn_count + 1
                yield turn_count, weights, collection[: result.used_example_count]

    def score_version(self, version, elapsed, weights):
        score = self.test_set.score_weights(weights)
        return {"version": version, "elapsed_s": elapsed, **score._asdict()}

    def compute_membership_aucs(self, parent, child, members):
        """Rank examples of one source by the decrease of their loss, and of its log-odds."""
        members = np.random.default_rng(0).permutation(members)[:MAX_MEMBER_COUNT]
        indices = np.concatenate([members, self.split.secret[: 2 * MAX_MEMBER_COUNT]])
        losses = np.stack(
            [self.runner.compute_losses(item, self.dataset, indices) for item in (parent, child)]
        )
        get_sources = getattr(self.dataset, "get_groups", None) or self.dataset.get_sources
        member_sources, other_sources = np.split(get_sources(indices), [len(members)])
        is_comparable, aucs = member_sources[:, None] == other_sources, {}
        for name, (before, after) in ("auc", losses), ("odds_auc", np.log(np.expm1(losses + 1e-6))):
            member_gains, other_gains = np.split(before - after, [len(members)])
            aucs[name] = float((member_gains[:, None] > other_gains)[is_comparable].mean())
        return aucs if is_comparable.any() else None

    def score_chain(self, chain, count_export_versions):
        versions, memberships = [self.initial_weights], []
        curve = [self.score_version(0, 0.0, self.initial_weights)]
        for version, (elapsed, weights, members) in enumerate(chain, 1):
            if version % 4 == 0 and (
                aucs := self.compute_membership_aucs(versions[-1], weights, members)
            ):
                memberships.append({"example_count": len(members), **aucs})
            versions = [*versions, weights][-count_export_versions(version) :]
            if version >= 1.15 * curve[-1]["version"] + 1:
                curve.append(self.score_version(version, elapsed, average_weights(versions)))
        if curve[-1]["version"] != version:
            curve.append(self.score_version(version, elapsed, average_weights(versions)))
        return {"curve": curve, "memberships": memberships}


def main():
    arguments, changes = parse_arguments()
    experiment = Experiment(arguments)
    if arguments.mode == "ideal":
        chain = experiment.run_ideal_relay()
        result = experiment.score_chain(chain, lambda _: IDEAL_EXPORT_VERSION_COUNT)
    else:
        step_duration = experiment.measure_step_duration()
        chain = experiment.run_relay(step_duration)
        result = experiment.score_chain(chain, experiment.recipe.count_export_versions)
        result["steps_per_turn"] = 1 / step_duration
    print(
        json.dumps(
            {"arguments": changes, "recipe": msgspec.to_builtins(experiment.recipe), **result},
            default=str,
        )
    )


if __name__ == "__main__":
    main()
