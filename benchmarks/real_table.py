"""Prints the tables of journal/earlier-figures.md from the output of `learning_speed`.

    python -m benchmarks.real_table runs/*-[123]

Name each directory SCENARIO-SEED. A column is a scenario, and a cell lists its seeds.
"""

import argparse
import json
import statistics
from collections import defaultdict
from pathlib import Path

from mirelay.simulation.baselines.summary import compare_progress, get_primary_target
from mirelay.simulation.json_files import load_json
from mirelay.simulation.report import Report

TARGET_TURN_S = 180
REPORT_FIELDS = (
    "surviving_step_share",
    "honest_submission_count",
    "honest_forfeiture_count",
    "version_gap_mean_intervals",
    "version_gap_max_intervals",
    "validator_cpu_share",
    "cheater_net_credits",
)


def get_quality(run):
    accuracy = run.final_metrics.get("accuracy")
    return run.final_test_loss if accuracy is None else 100 * accuracy


def collect_figures(directory):
    reports = {
        path.stem: load_json(path.with_suffix(".json"), Report)
        for path in sorted(directory.glob("*.toml"))
        if path.with_suffix(".json").exists()
    }
    report, figures = reports["default"], {}
    for name, run in reports.items():
        target = get_primary_target(compare_progress(report.reference.loss_curve, run.loss_curve))
        figures |= {f"Efficiency, {name}": target.efficiency, f"Seconds, {name}": target.elapsed_s}
    for target in report.progress_targets:
        figures[f"Efficiency at {target.run_share:.0%}"] = target.efficiency
    honest, time_scale = report.behaviors["honest"], report.scenario.turn_seconds / TARGET_TURN_S
    figures |= {
        "Accuracy or loss": get_quality(report),
        "The same, pooled": report.pooled and get_quality(report.pooled),
        "Paid per hour at 180 s": time_scale * report.paid_contributors_per_hour,
        "Honest turns": honest.turn_count,
        "Penalized honest turns": len(report.honest_penalized_turns),
        "Net credits of an honest turn": honest.net_credits / honest.turn_count,
        "Violations, all runs": sum(run.promise_violation_count for run in reports.values()),
        **{name: getattr(report, name) for name in REPORT_FIELDS},
    }
    peers_path = directory / "peers.jsonl"
    for result in map(
        json.loads, peers_path.read_text().splitlines() if peers_path.exists() else []
    ):
        for key in ("bound_links_s", "bound_loopback_s", "real_links_s", "real_loopback_s"):
            if time_s := result.get(key):
                name = f"{result['peer']} {key}"
                figures[name] = min(time_s, figures.get(name, time_s))
    return figures


def format_values(values):
    return "; ".join("-" if value is None else f"{value:.3g}" for value in values)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directories", type=Path, nargs="+")
    columns, names = defaultdict(list), {}
    for directory in sorted(parser.parse_args().directories):
        figures = collect_figures(directory)
        columns[directory.name.rpartition("-")[0]].append(figures)
        names |= figures
    print("| |", " | ".join(columns), "| Geometric mean |\n" + "|---" * (len(columns) + 2) + "|")
    for name in names:
        cells = [[figures.get(name) for figures in column] for column in columns.values()]
        values = [value for cell in cells for value in cell]
        is_positive = all(value is not None and value > 0 for value in values)
        cells.append([statistics.geometric_mean(values) if is_positive else None])
        print("|", name, "|", " | ".join(map(format_values, cells)), "|")


if __name__ == "__main__":
    main()
