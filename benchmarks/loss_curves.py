"""Draws test loss against time for Mirelay and the ideal relay, from the report of a run.

Usage: `python -m benchmarks.loss_curves REPORT [--output FILE]`.
"""

from collections.abc import Mapping, Sequence
from pathlib import Path

import click
import matplotlib
from matplotlib.figure import Figure

from mirelay.simulation.baselines.summary import LossPoint
from mirelay.simulation.json_files import load_json
from mirelay.simulation.report import Report

DEFAULT_OUTPUT = Path(__file__).parents[1] / "docs" / "loss-curves.svg"
STYLES = {
    "Ideal relay": {"color": "#666666", "linestyle": "--"},
    "Mirelay": {"color": "#0072b2"},
}


def draw_curves(curves: Mapping[str, Sequence[LossPoint]], path: Path) -> None:
    figure = Figure(figsize=(7, 3.8), layout="constrained")
    axes = figure.subplots()
    for name, curve in curves.items():
        times_s, losses = [item.elapsed_s for item in curve], [item.test_loss for item in curve]
        axes.plot(times_s, losses, label=name, marker=".", **STYLES[name])
    axes.set(xlabel="Elapsed time (s)", ylabel="Test loss")
    axes.set_xlim(left=0)
    axes.spines[["top", "right"]].set_visible(False)
    axes.grid(alpha=0.25)
    axes.legend(frameon=False)
    # Text stays text, and equal curves give an equal file.
    with matplotlib.rc_context({"svg.fonttype": "none", "svg.hashsalt": "mirelay"}):
        figure.savefig(path, metadata={"Date": None})


@click.command()
@click.argument("report_path", type=click.Path(path_type=Path))
@click.option("--output", "output_path", type=click.Path(path_type=Path), default=DEFAULT_OUTPUT)
def main(report_path: Path, output_path: Path) -> None:
    report = load_json(report_path, Report)
    if report.reference is None:
        raise click.ClickException("The report has no ideal relay.")
    curves = (report.reference.loss_curve, report.loss_curve)
    draw_curves(dict(zip(STYLES, curves, strict=True)), output_path)


if __name__ == "__main__":
    main()
