"""Prints a Markdown table of the JSON lines of overlapped_chain.py.

Each run is compared with the best ideal relay of its scenario and seed.
"""

import argparse
import fileinput
import json
import math
import statistics
from pathlib import Path

import msgspec

from mirelay.simulation.baselines.summary import LossPoint, compare_progress, get_primary_target

MAX_SMALL_TURN_SIZE = 128
PATH_ARGUMENTS = ("scenario", "data", "checkpoint")


def get_run_key(run):
    return Path(run["arguments"]["scenario"]).stem, run["arguments"].get("seed", 0)


def describe_arguments(run):
    arguments = run["arguments"].items()
    return " ".join(f"{name}={value}" for name, value in arguments if name not in PATH_ARGUMENTS)


def format_mean_auc(run, max_example_count):
    turns = [item for item in run["memberships"] if item["example_count"] <= max_example_count]
    means = (statistics.mean(turn[name] for turn in turns) for name in ("auc", "odds_auc"))
    return " / ".join(f"{mean:.3f}" for mean in means) if turns else ""


def format_efficiencies(run, runs):
    ideal_curves = [
        other["curve"]
        for other in runs
        if get_run_key(other) == get_run_key(run) and other["arguments"].get("mode") == "ideal"
    ]
    if not ideal_curves:
        return ""
    comparisons = [compare_progress(curve, run["curve"]) for curve in ideal_curves]
    targets = min(comparisons, key=lambda targets: get_primary_target(targets).test_loss)
    return " / ".join(f"{item.efficiency:.1f}" if item.efficiency else "-" for item in targets)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("paths", nargs="*", help="default: standard input")
    with fileinput.input(parser.parse_args().paths) as lines:
        runs = [json.loads(line) for line in lines]
    for run in runs:
        run["curve"] = msgspec.convert(run["curve"], list[LossPoint])
    print("| Scenario | Run | Efficiency at 25 / 50 / 100% | Loss | Accuracy | AUC | Small turns |")
    print("|---" * 7 + "|")
    for run in sorted(runs, key=lambda run: (get_run_key(run), describe_arguments(run))):
        last_point = run["curve"][-1]
        accuracy = last_point.metrics.get("accuracy")
        cells = [
            get_run_key(run)[0],
            describe_arguments(run),
            format_efficiencies(run, runs),
            f"{last_point.test_loss:.4g}",
            "" if accuracy is None else f"{accuracy:.1%}",
            format_mean_auc(run, math.inf),
            format_mean_auc(run, MAX_SMALL_TURN_SIZE),
        ]
        print(f"| {' | '.join(cells)} |")


if __name__ == "__main__":
    main()
