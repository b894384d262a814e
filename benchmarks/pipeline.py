"""Measure the chain's rate under idle, slow and hostile devices, in virtual time.

    python -m benchmarks.pipeline [WORKLOAD...] --seed 1 --seed 2 --seed 3

The scheduler and the ledger are real. Devices, links and the gate are modelled at full size.
"""

import itertools
import multiprocessing
import statistics
from dataclasses import replace

import click

from tests.scheduling.relay_model import RelayModel, Workload

HOUR_MS = 3_600_000
# The share of each kind of newcomer, against 1 for the honest ones.
HOSTILE_SHARES = {"vanish": 0.5, "cheat": 1, "liar": 1, "staller": 1, "spoiler": 1}
HEADLINE = Workload(
    {"newcomer": 200},
    link_sigma=0.4,
    gate_ms=400,
    turn_ms=20_000,
    tick_ms=200,
    step_ms=700,
    encode_ms=400,
    snapshot_mbit=800,
    delta_mbit=24,
    training_range_ms=(3000, 20_000),
    preparation_range_ms=(60_000, 300_000),
    parameters={"pipeline_depth": 5},
)
# As scenarios/real/target.toml. The handoff of a median laptop takes 1.9 s.
FAST = Workload(
    {"newcomer": 64},
    gate_ms=400,
    turn_ms=20_000,
    tick_ms=100,
    step_ms=250,
    step_sigma=0.3,
    cpu_sigma=0.5,
    encode_ms=150,
    snapshot_mbit=800,
    delta_mbit=16,
    training_range_ms=(4000, 14_000),
    preparation_range_ms=(10_000, 60_000),
    parameters={"pipeline_depth": 10, "slot_ms": 3000, "turn_timeout_ms": 31_000},
    newcomer_shares={"honest": 85, "vanish": 5, "delayer": 6, "spoiler": 2, "late": 2},
)
WORKLOADS = {
    "fast": FAST,
    "fast-32": replace(FAST, behaviors={"newcomer": 32}),
    "fast-uneven": replace(FAST, link_sigma=0.7, cpu_sigma=0.7),
    "fast-depth-20": replace(FAST, parameters=FAST.parameters | {"pipeline_depth": 20}),
    **{
        f"fast-{name}": replace(
            FAST, behaviors={"newcomer": 96}, newcomer_shares={"honest": 1, name: share}
        )
        for name, share in (HOSTILE_SHARES | {"honest": 1, "informed-spoiler": 1}).items()
    },
    "headline": HEADLINE,
    **{
        f"headline-{name}": replace(HEADLINE, newcomer_shares={"honest": 1, name: share})
        for name, share in HOSTILE_SHARES.items()
    },
    "honest": Workload({"honest": 200}),
    "one": Workload({"honest": 1}),
    "three": Workload({"honest": 3}),
    "target": Workload({"newcomer": 400}),
    **{
        f"depth-{depth}": Workload({"newcomer": 400}, parameters={"pipeline_depth": depth})
        for depth in (1, 2, 8)
    },
    "target-heavy-tail": Workload({"newcomer": 400}, link_sigma=1),
    "heavy-tail": Workload({"honest": 200}, link_sigma=1),
    **{
        f"half-{name}": Workload({"honest": 100, name: 100})
        for name in ("idle", "slow", "vanish", "cheat", "staller")
    },
    **{f"three-and-100-{name}": Workload({"honest": 3, name: 100}) for name in ("idle", "staller")},
    "uneven-collections": Workload({"honest": 200}, training_range_ms=(5000, 180_000)),
    "saturated": Workload({"honest": 200}, parameters={"pipeline_depth": 10}),
    **{
        f"{prefix}-{name}": Workload(
            {"newcomer": 200},
            parameters={"pipeline_depth": depth},
            newcomer_shares={"honest": 1, name: share},
        )
        for prefix, depth in (("new", 4), ("saturated", 10))
        for name, share in HOSTILE_SHARES.items()
    },
}


def measure_workload(name, seed, hour_count):
    model = RelayModel(WORKLOADS[name], seed)
    model.run_until(hour_count * HOUR_MS)
    turns = [turn for turn in model.state.turns.values() if turn.version or turn.settlement]
    times_ms = sorted(turn.accepted_ms for turn in turns if turn.version)

    def select_turns(*behaviors):
        return [turn for turn in turns if model.devices[turn.account_id].behavior in behaviors]

    def measure_training_s(turn):
        return ((turn.submission or turn.settlement).time_ms - turn.assigned_ms) / 1000

    honest_turns = select_turns("honest", "slow", "vanish")
    accepted_turns = [turn for turn in honest_turns if turn.version]
    rates = {account_id: device.downlink_mbit_s for account_id, device in model.devices.items()}
    slow_ids = set(sorted(rates, key=rates.get)[: len(rates) // 4])
    gaps_s = [(end - start) / 1000 for start, end in itertools.pairwise(times_ms)]
    percentiles_s = statistics.quantiles(gaps_s[len(gaps_s) // 4 :], n=100, method="inclusive")
    figures = {
        "paid_per_hour": len(times_ms) / hour_count,
        "in_second_half": 2
        * sum(2 * item > hour_count * HOUR_MS for item in times_ms)
        / hour_count,
        "first_version_s": times_ms[0] / 1000,
        "max_gap_s": max(gaps_s),
        "mean_gap_s": statistics.fmean(gaps_s[len(gaps_s) // 4 :]),
        "median_gap_s": percentiles_s[49],
        "p99_gap_s": percentiles_s[98],
        "download_mb": statistics.fmean(
            model.devices[turn.account_id].downloaded_mbit / 8 for turn in accepted_turns
        ),
        "turn_s": statistics.fmean(map(measure_training_s, accepted_turns)),
        "waited_versions": statistics.fmean(
            turn.version - 1 - model.devices[turn.account_id].ready_version
            for turn in accepted_turns
        ),
        "lineage_share": sum(map(measure_training_s, accepted_turns))
        / sum(map(measure_training_s, honest_turns)),
        "slow_share": 4 * statistics.fmean(turn.account_id in slow_ids for turn in accepted_turns),
        "byte_share": statistics.fmean(
            model.devices[turn.account_id].byte_share for turn in accepted_turns
        ),
        "uploads_per_version": sum(
            device.attempt_count for device in model.devices.values() if device.behavior == "honest"
        )
        / len(accepted_turns),
        "honest_dropout_count": sum(not turn.version for turn in select_turns("honest", "slow")),
    }
    return f"{name} seed={seed} " + " ".join(
        f"{key}={round(value, 2):g}" for key, value in figures.items()
    )


@click.command(help=__doc__)
@click.argument("names", nargs=-1, type=click.Choice(list(WORKLOADS)))
@click.option("--seed", "seeds", type=int, multiple=True, default=[0])
@click.option("--hour-count", default=4.0, show_default=True)
@click.option("--process-count", default=4, show_default=True)
def run_benchmark(names, seeds, hour_count, process_count):
    arguments = itertools.product(names or WORKLOADS, seeds, [hour_count])
    with multiprocessing.Pool(process_count) as pool:
        click.echo("\n".join(pool.starmap(measure_workload, arguments, chunksize=1)))


if __name__ == "__main__":
    run_benchmark()
