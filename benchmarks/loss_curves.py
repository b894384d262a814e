"""Test loss against time for Mirelay, the naive relay and the ideal relay, one after another.

Usage: `OMP_NUM_THREADS=1 python -m benchmarks.loss_curves [SCENARIO] [--output FILE]`. All three
start from the same version 0, and are scored on the same test set at the same anchor.
"""

import asyncio
import tempfile
from collections.abc import Mapping, Sequence
from pathlib import Path

import click
import matplotlib
from matplotlib.figure import Figure

from benchmarks.naive_relay import run_naive_relay
from benchmarks.simulations import DEFAULT_SCENARIO, run_simulation
from mirelay.protocol.config_files import load_config
from mirelay.simulation.baselines.summary import LossPoint, compare_progress, get_headline_target
from mirelay.simulation.scenario import Scenario

DEFAULT_OUTPUT = Path(__file__).parents[1] / "docs" / "loss-curves.svg"
STYLES = {
    "Ideal relay": {"color": "#666666", "linestyle": "--"},
    "Mirelay": {"color": "#0072b2"},
    "Naive relay": {"color": "#d55e00"},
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
@click.argument("scenario_path", type=click.Path(path_type=Path), default=DEFAULT_SCENARIO)
@click.option("--output", "output_path", type=click.Path(path_type=Path), default=DEFAULT_OUTPUT)
def main(scenario_path: Path, output_path: Path) -> None:
    scenario = load_config(scenario_path, Scenario)
    if not (scenario.run_reference and scenario.links):
        raise click.UsageError(f"{scenario_path} needs run_reference = true and a [links] table.")
    with tempfile.TemporaryDirectory() as name:
        report = run_simulation(scenario_path, Path(name) / "model")
        naive = asyncio.run(run_naive_relay(scenario, Path(name) / "model"))
    if report.reference is None:
        raise click.ClickException("The report has no ideal relay.")
    ideal_curve = report.reference.loss_curve
    curves = (ideal_curve, report.loss_curve, naive.loss_curve)
    draw_curves(dict(zip(STYLES, curves, strict=True)), output_path)
    click.echo("| Relay | Elapsed, s | Final test loss | Utilization | Progress efficiency |")
    click.echo("|---|---|---|---|---|")
    for label, result in (("Mirelay", report), ("Naive", naive)):
        loss = result.loss_curve[-1].test_loss
        efficiency = get_headline_target(
            compare_progress(ideal_curve, result.loss_curve)
        ).efficiency
        click.echo(
            f"| {label} | {result.elapsed_s:.0f} | {loss:.3f} | {result.utilization:.0%} "
            f"| {efficiency:.2f} |"
        )
    click.echo(
        f"The naive relay adopted {naive.adopted_cheat_count} cheats, and had "
        f"{naive.timeout_count} timeouts. Load average: {report.resources.mean_load_average:.0f}."
    )


if __name__ == "__main__":
    main()
