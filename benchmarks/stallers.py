"""Runs a scenario once for each behavior, and compares its honest rate with an honest network's."""

import argparse
import json
import subprocess
import sys
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import msgspec
import tomli_w

from mirelay.simulation.preparation import prepare_inputs
from mirelay.simulation.scenario import HONEST, VANISH, Scenario

_POPULATIONS: dict[str, dict[str, Any]] = {
    HONEST: {"cheater_fraction": 0},
    VANISH: {"cheater_fraction": 0, "vanish_fraction": 1 / 3},
}


def run_behavior(scenario: dict[str, Any], behavior: str, output_directory: Path) -> dict[str, Any]:
    population = scenario["population"] | _POPULATIONS.get(behavior, {"cheater_mix": {behavior: 1}})
    directory = output_directory / behavior
    scenario_path, report_path = directory.with_suffix(".toml"), directory.with_suffix(".json")
    scenario_path.write_text(tomli_w.dumps(scenario | {"population": population}))
    arguments = [scenario_path, "--directory", directory, "--report", report_path]
    arguments += ["--initial-model", output_directory / "model"]
    with directory.with_suffix(".txt").open("w") as log:
        command = [sys.executable, "-m", "mirelay", "simulate", *map(str, arguments)]
        subprocess.run(command, stdout=log, stderr=log, check=True)
    return dict(json.loads(report_path.read_text()))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario_path", type=Path)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("behaviors", nargs="*", help="default: vanish, and those of cheater_mix")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--concurrency", type=int, default=1)
    arguments = parser.parse_args()
    scenario = tomllib.loads(arguments.scenario_path.read_text()) | {"seed": arguments.seed}
    behaviors = [HONEST, *(arguments.behaviors or [VANISH, *scenario["population"]["cheater_mix"]])]
    (directory := arguments.output_directory).mkdir(parents=True)
    prepare_inputs(msgspec.convert(scenario, Scenario), directory, directory / "model")
    with ThreadPoolExecutor(arguments.concurrency) as pool:
        reports = list(pool.map(lambda name: run_behavior(scenario, name, directory), behaviors))
    honest_rate = reports[0]["honest_pace"]["acceptances_per_interval"]
    for behavior, report in zip(behaviors, reports, strict=True):
        pace, performance = report["honest_pace"], report["performance"]
        rate = pace["acceptances_per_interval"]
        print(
            f"{behavior}: {pace['scripted_turn_share']:.0%} of turns, {rate:.2f} honest versions "
            f"per interval ({rate / honest_rate:.0%}), "
            f"longest gap {pace['max_gap_intervals']:.1f} intervals, "
            f"{performance['wasted_upload_count']} of {performance['upload_count']} uploads wasted,"
            f" {report['honest_lost_credits']} credits lost, "
            f"dropped {report['honest_dropped_turn_counts']}"
        )


if __name__ == "__main__":
    main()
