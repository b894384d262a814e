"""Draws test accuracy against time for a run, its baselines, an older release's run and the peers.

    python -m benchmarks.accuracy_curves REPORT OLD_REPORT FLARE_RESULT FLOWER_RESULT

The last two are outputs of `benchmarks.peers --all-rounds`.
"""

import argparse
import json
from pathlib import Path

import matplotlib
from matplotlib.figure import Figure

DEFAULT_OUTPUT = Path(__file__).parents[1] / "journal" / "accuracy-curves.svg"
STYLES = {
    "Pooled training on 8 cores, without privacy": {"color": "#000000", "linestyle": ":"},
    "Mirelay": {"color": "#0072b2", "linewidth": 2.5},
    "Flower's averaging, without overhead": {"color": "#009e73"},
    "FLARE's cyclic workflow, without overhead": {"color": "#e69f00"},
    "Ideal relay with the recipe of 0.1.0": {"color": "#666666", "linestyle": "--"},
    "The relay of Mirelay 0.1.0, from its own version 0": {"color": "#cc79a7"},
}


def draw_curves(curves, end_s, path):
    figure = Figure(figsize=(8, 4.8), layout="constrained")
    axes = figure.subplots()
    for (name, style), curve in zip(STYLES.items(), curves, strict=True):
        accuracies = [100 * point["metrics"]["accuracy"] for point in curve]
        axes.plot([point["elapsed_s"] for point in curve], accuracies, label=name, **style)
    axes.set(xlabel="Elapsed time (s)", ylabel="Test accuracy (%)", xlim=(0, end_s))
    axes.spines[["top", "right"]].set_visible(False)
    axes.grid(alpha=0.25)
    figure.legend(frameon=False, loc="outside lower center", ncols=2, fontsize="small")
    # Text stays text, and equal curves give an equal file.
    with matplotlib.rc_context({"svg.fonttype": "none", "svg.hashsalt": "mirelay"}):
        figure.savefig(path, metadata={"Date": None})


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("paths", type=Path, nargs=4)
    parser.add_argument("--output", type=Path, default=DEFAULT_OUTPUT)
    arguments = parser.parse_args()
    report, old_report, flare, flower = (json.loads(path.read_text()) for path in arguments.paths)
    curves = (
        report["pooled"]["loss_curve"],
        report["loss_curve"],
        flower["bound_links_curve"],
        flare["bound_links_curve"],
        report["reference"]["loss_curve"],
        old_report["loss_curve"],
    )
    draw_curves(curves, report["elapsed_s"], arguments.output)


if __name__ == "__main__":
    main()
