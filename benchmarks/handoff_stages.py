"""What each stage of the pipelined handoff gains, and where the remaining time goes.

Usage: `python -m benchmarks.handoff_stages [SCENARIO] [--variant NAME]...`. Every variant runs once
for each seed, in rotation, and all start from one calibration. It prints one CSV row for each run.
"""

import itertools
import tempfile
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import click
import tomli_w

from benchmarks.simulations import DEFAULT_SCENARIO, run_simulation
from mirelay.simulation.report import Report
from mirelay.simulation.scenario import HONEST, VANISH

DISABLED_STAGES = {
    "streaming": {"is_streaming_enabled": False},
    "following": {"is_following_enabled": False},
    "provisional": {"is_provisional_start_enabled": False},
    "standby": {"standby_policy": "never"},
    "timed-calls": {"are_calls_timed": False},
}


def disable_stages(names: set[str]) -> dict[str, object]:
    return {key: value for name in names for key, value in DISABLED_STAGES[name].items()}


VARIANTS = {
    "none": disable_stages(set(DISABLED_STAGES)),
    **{f"only-{name}": disable_stages(set(DISABLED_STAGES) - {name}) for name in DISABLED_STAGES},
    **{f"without-{name}": disable_stages({name}) for name in DISABLED_STAGES},
    "on-suspicion": {"standby_policy": "on_suspicion"},
    "all": {},
}


def compute_efficiency_factors(report: Report) -> dict[str, float]:
    """Progress efficiency is the product of the utilization, `step_value` and `step_speed`.

    `step_value` is the ideal relay's steps to the headline test loss, over Mirelay's surviving
    steps. `step_speed` is Mirelay's steps per second of training, over the ideal relay's. Both
    assume that each run has a constant rate of steps.
    """
    if (reference := report.reference) is None or report.progress_efficiency is None:
        return {}
    rate = report.performance.surviving_step_count / report.elapsed_s
    relative_rate = rate / (reference.step_count / reference.elapsed_s)
    return {
        "efficiency": report.progress_efficiency,
        "step_value": report.progress_efficiency / relative_rate,
        "step_speed": relative_rate / report.utilization,
    }


def describe_scripted_turns(report: Report) -> dict[str, int | str]:
    cheaters = [item for name, item in report.behaviors.items() if name not in (HONEST, VANISH)]
    vanishers = report.behaviors.get(VANISH)
    honest_count = report.performance.handoffs.direct_count
    honest_count += report.performance.handoffs.interrupted_count + 1
    return {
        "cheating_holders": sum(item.holder_turn_count for item in cheaters),
        "accepted_cheats": report.accepted_turn_count - honest_count,
        "vanished_holders": vanishers.holder_turn_count if vanishers else 0,
        "missed": "+".join(report.missed_behaviors),
    }


def create_row(report: Report) -> dict[str, float | str | None]:
    performance, handoffs = report.performance, report.performance.handoffs
    return {
        "utilization": report.utilization,
        **compute_efficiency_factors(report),
        "direct_share": handoffs.direct_total_s / report.elapsed_s,
        "interrupted_share": handoffs.interrupted_total_s / report.elapsed_s,
        "interrupted_count": handoffs.interrupted_count,
        "gap_p50_s": report.handoff_gap_p50_s,
        "gap_p95_s": report.handoff_gap_p95_s,
        "discarded": performance.discarded_honest_share,
        "unpaid": performance.unpaid_honest_share,
        "slowest_quarter": performance.slowest_quarter_turn_ratio,
        "honest_forfeits": report.honest_forfeiture_count,
        **describe_scripted_turns(report),
        "load": report.resources.mean_load_average,
    }


def format_cell(value: float | str | None) -> str:
    if isinstance(value, float):
        return f"{value:.3g}"
    return "" if value is None else str(value)


@click.command()
@click.argument("scenario_path", type=click.Path(path_type=Path), default=DEFAULT_SCENARIO)
@click.option("--variant", "names", type=click.Choice(list(VARIANTS)), multiple=True)
@click.option("--seed", "seeds", type=int, multiple=True, default=(101, 102, 103))
@click.option("--turn-count", type=int, help="Replaces the scenario's.")
@click.option("--job-count", default=1, help="Concurrent runs. Each needs about 4 cores.")
@click.option("--reference", is_flag=True, help="Also run the ideal relay, for the efficiency.")
@click.option(
    "--directory",
    "output_directory",
    type=click.Path(path_type=Path),
    help="Keeps the reports, and the calibration for later calls.",
)
def main(
    scenario_path: Path,
    names: tuple[str, ...],
    seeds: tuple[int, ...],
    turn_count: int | None,
    job_count: int,
    reference: bool,
    output_directory: Path | None,
) -> None:
    scenario = tomllib.loads(scenario_path.read_text())
    scenario |= {"turn_count": turn_count or scenario["turn_count"], "run_reference": reference}
    runs = list(itertools.product(seeds, names or VARIANTS))
    with tempfile.TemporaryDirectory() as temporary_name, ThreadPoolExecutor(job_count) as executor:
        directory = output_directory or Path(temporary_name)
        directory.mkdir(parents=True, exist_ok=True)

        def run_variant(seed: int, name: str, **settings: object) -> Report:
            path = directory / f"{name}-{seed}.toml"
            parameters = scenario.get("parameters", {}) | VARIANTS[name]
            fields = {"seed": seed, "parameters": parameters}
            path.write_text(tomli_w.dumps(scenario | fields | settings))
            return run_simulation(path, directory / "model", path.with_suffix(".json"))

        if not (directory / "model").exists():  # This run stores the calibration.
            run_variant(0, "all", turn_count=1, run_reference=False)
        reports = executor.map(lambda run: run_variant(*run), runs)
        for (seed, name), report in zip(runs, reports, strict=True):
            row = {"variant": name, "seed": seed} | create_row(report)
            if (seed, name) == runs[0]:
                click.echo(",".join(row))
            click.echo(",".join(map(format_cell, row.values())))


if __name__ == "__main__":
    main()
