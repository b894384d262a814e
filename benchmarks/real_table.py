"""Prints a Markdown table with one row for each report of `mirelay simulate --report`.

python benchmarks/real_table.py runs/real/*.json
"""

import argparse
import json
from pathlib import Path


def format_number(value, specification):
    return "-" if value is None else format(value, specification)


def format_cells(path):
    report = json.loads(path.read_bytes())
    runs, collections = (report, report["reference"], report["pooled"]), report["collections"]
    return {
        "Run": path.stem,
        "Efficiency at 25 / 50 / 100%": " / ".join(
            format_number(target["efficiency"], ".2f") for target in report["progress_targets"]
        ),
        "Seconds: network / ideal": " / ".join(f"{run['elapsed_s']:.0f}" for run in runs[:2]),
        "Loss: network / ideal / pooled": " / ".join(
            f"{run['final_test_loss']:.4f}" for run in runs
        ),
        "Accuracy: the same": " / ".join(
            format_number(run["final_metrics"].get("accuracy"), ".1%") for run in runs
        ),
        "Collections: all / refused": f"{collections['count']} / {collections['refused_count']}",
        "Versions": report["accepted_turn_count"],
        "Examples consumed": f"{report['consumed_example_count']:,}",
        "Paid per hour": f"{report['paid_contributors_per_hour']:.0f}",
        "Surviving steps": format_number(report["surviving_step_share"], ".0%"),
        "Honest turns: fee / scaled": (
            f"{report['honest_fee_turn_count']} / {report['honest_scaled_turn_count']}"
        ),
        "Cheaters' credits": f"{report['cheater_net_credits']:+}",
        "Violations": report["promise_violation_count"],
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("reports", type=Path, nargs="+")
    rows = [format_cells(path) for path in parser.parse_args().reports]
    rows.sort(key=lambda row: row["Run"])
    for cells in (rows[0], ["---"] * len(rows[0]), *(row.values() for row in rows)):
        print("|", " | ".join(map(str, cells)), "|")


if __name__ == "__main__":
    main()
