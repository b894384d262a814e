"""Runs everything that journal/earlier-figures.md reports for one real-data scenario and one seed.

    python -m benchmarks.learning_speed SCENARIO OUTPUT_DIRECTORY --seed 1 --data PATH

It takes about an hour, and needs eight idle cores. `benchmarks.real_table` prints the results.
"""

import argparse
import multiprocessing
import os
import subprocess
import sys
import tempfile
import tomllib
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path

import msgspec
import tomli_w

from mirelay.simulation.baselines.cache import BaselineCache
from mirelay.simulation.baselines.runs import run_reference
from mirelay.simulation.preparation import prepare_inputs
from mirelay.simulation.scenario import Scenario

RATE_FACTORS = (0.25, 0.5, 1, 2, 4, 8)  # Of the scenario's rate for the ideal relay.
VARIANT_TURN_COUNT = 64  # Enough for the headline loss.
PEER_GRID = {  # The factors of the learning rate and of a round's length.
    "flare": [(1, 1), (1, 0.5), (2, 2)],
    "flower": [(1, 1), (1, 0.5), (2, 1), (1, 2), (1, 4)],
}
STAGES = ("pooled", "float32", "depth-1", "loopback", "peers")


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--seed", type=int, required=True)
    parser.add_argument("--data", type=Path, required=True)
    parser.add_argument("--checkpoint", type=Path)
    parser.add_argument("--peer-directory", type=Path, help="also runs the real frameworks")
    parser.add_argument("--stages", nargs="*", choices=STAGES, default=STAGES)
    return parser.parse_args()


def run_offline_stage(settings, output_directory, stage):
    """`stage` is "model", "pooled", or a rate, for which the ideal relay's halfway loss results."""
    scenario = msgspec.convert(settings, Scenario)
    with tempfile.TemporaryDirectory() as directory:
        prepared = prepare_inputs(scenario, Path(directory), output_directory / "model")
        inputs = prepared.baseline_inputs
        if stage == "pooled":
            cache = BaselineCache(scenario, inputs, output_directory / "baselines")
            cache.obtain_pooled(lambda: None)
        elif stage != "model":
            reference = settings["reference"] | {"scoring_thread_count": 1}
            reference["task_options"]["learning_rate"] = stage
            # Concurrent runs are slower, so the step count alone limits their turns.
            reference["turn_seconds"] = 10 * scenario.turn_seconds
            scenario = msgspec.convert(settings | {"reference": reference}, Scenario)
            turns = list(run_reference(scenario, inputs))
            return turns[len(turns) // 2].test_loss
    return None


def tune_reference(settings, output_directory, has_pooled):
    """The best rate is timed later, alone on the machine."""
    options = settings["reference"]["task_options"]
    rates = [factor * options["learning_rate"] for factor in RATE_FACTORS]
    with ProcessPoolExecutor(mp_context=multiprocessing.get_context("spawn")) as executor:
        executor.submit(run_offline_stage, settings, output_directory, "model").result()
        futures = {
            stage: executor.submit(run_offline_stage, settings, output_directory, stage)
            for stage in rates
        }
        losses = {rate: futures[rate].result() for rate in rates}
        if has_pooled:
            executor.submit(run_offline_stage, settings, output_directory, "pooled").result()
    print("Halfway loss of the ideal relay, by learning rate:", losses, flush=True)
    options["learning_rate"] = min(losses, key=losses.get)


def run_network(settings, output_directory, name):
    path = output_directory / f"{name}.toml"
    path.write_text(tomli_w.dumps(settings))
    command = [
        *(sys.executable, "-m", "mirelay", "simulate", path, "--report", path.with_suffix(".json")),
        *("--initial-model", output_directory / "model"),
        *("--baselines", output_directory / "baselines"),
    ]
    with path.with_suffix(".log").open("w") as log:
        result = subprocess.run(command, stdout=log, stderr=log, check=False)
    print(f"{name}: exit code {result.returncode}", flush=True)


def run_peers(output_directory, peer_directory):
    def run_peer(peer, rate_factor, length_factor, *options):
        command = [
            *(sys.executable, "-m", "benchmarks.peers", peer, output_directory / "default.json"),
            *("--initial-model", output_directory / "model", f"--rate-factor={rate_factor}"),
            *(f"--time-factor={length_factor}", f"--epoch-factor={length_factor}", *options),
        ]
        line = subprocess.check_output(command).splitlines()[-1]
        with (output_directory / "peers.jsonl").open("ab") as file:
            file.write(line + b"\n")
        return msgspec.json.decode(line)["bound_links_s"] or float("inf")

    cells = [(peer, *factors) for peer, grid in PEER_GRID.items() for factors in grid]
    with ThreadPoolExecutor(4) as executor:  # One for each physical core.
        times_s = dict(zip(cells, executor.map(lambda cell: run_peer(*cell), cells), strict=True))
    for peer in PEER_GRID if peer_directory else ():
        best = min((cell for cell in cells if cell[0] == peer), key=times_s.get)
        run_peer(*best, "--peer-directory", peer_directory)


def main():
    arguments = parse_arguments()
    os.environ["OMP_NUM_THREADS"] = "1"
    output_directory = arguments.output_directory.resolve()
    output_directory.mkdir(parents=True)
    settings = tomllib.loads(arguments.scenario.read_text()) | {"seed": arguments.seed}
    settings["dataset"]["path"] = str(arguments.data.resolve())
    if arguments.checkpoint:
        settings["task"]["checkpoint"] = str(arguments.checkpoint.resolve())
    if "pooled" not in arguments.stages:
        del settings["pooled"]
    tune_reference(settings, output_directory, "pooled" in settings)
    run_network(settings, output_directory, "default")
    settings.pop("pooled", None)
    settings |= {"run_reference": False, "turn_count": VARIANT_TURN_COUNT}
    variants = {
        "float32": settings | {"precision": "float32"},
        "depth-1": settings | {"parameters": settings["parameters"] | {"pipeline_depth": 1}},
        "loopback": {key: value for key, value in settings.items() if key != "links"},
    }
    for name in filter(arguments.stages.__contains__, variants):
        run_network(variants[name], output_directory, name)
    if "peers" in arguments.stages:
        run_peers(output_directory, arguments.peer_directory)


if __name__ == "__main__":
    main()
