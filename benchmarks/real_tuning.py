"""Runs one point of a tuning grid for a scenario, on seed 0 and without a cluster.

python benchmarks/real_tuning.py reference scenarios/real/text.toml \\
    'dataset.path="data/text.pack"' task.options.learning_rate=0.002

Each override is one line of TOML. It prints the curve as one line of JSON.
"""

import argparse
import json
import tempfile
import tomllib
from pathlib import Path

import msgspec
import torch

from mirelay.simulation.baselines.runs import run_pooled, run_reference
from mirelay.simulation.preparation import prepare_inputs
from mirelay.simulation.scenario import Scenario


def merge_tables(table, overrides):
    return table | {
        key: merge_tables(table.get(key, {}), value) if isinstance(value, dict) else value
        for key, value in overrides.items()
    }


def main():
    baselines = {"reference": run_reference, "pooled": run_pooled}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("baseline", choices=baselines)
    parser.add_argument("scenario")
    parser.add_argument("overrides", nargs="*")
    arguments = parser.parse_args()
    table = tomllib.loads(Path(arguments.scenario).read_text("utf-8"))
    table = merge_tables(table, tomllib.loads("\n".join(["seed = 0", *arguments.overrides])))
    scenario = msgspec.convert(table, Scenario)
    torch.set_num_threads(scenario.thread_count)
    with tempfile.TemporaryDirectory() as directory:
        inputs = prepare_inputs(scenario, Path(directory))
        records = list(baselines[arguments.baseline](scenario, inputs.baseline_inputs))
    print(json.dumps(vars(arguments) | {"curve": msgspec.to_builtins(records)}))


if __name__ == "__main__":
    main()
