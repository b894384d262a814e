"""Measure the chain's rate under idle, slow and hostile devices, in virtual time.

    python -m benchmarks.pipeline [WORKLOAD...] --seed 1 --seed 2 --seed 3

The scheduler and the ledger are real. Devices, links and the gate are modelled at full size.
"""

import itertools
import multiprocessing
import statistics

import click

from tests.scheduling.relay_model import RelayModel, Workload

HOUR_MS = 3_600_000
# The default lease and slack of T = 5 s, scaled to the model's T = 180 s.
SHORT_TURN_PARAMETERS = {"lease_ms": 108_000, "turn_timeout_ms": 324_000}
WORKLOADS = {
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
        for name in ("idle", "slow", "vanish", "cheat", "liar")
    },
    **{f"three-and-100-{name}": Workload({"honest": 3, name: 100}) for name in ("idle", "liar")},
    **{
        f"new-half-{name}": Workload({"newcomer": 200}, newcomer_shares={"honest": 1, name: 1})
        for name in ("vanish", "cheat", "liar")
    },
    **{
        f"new-half-liar-{latency_s}s": Workload(
            {"newcomer": 200},
            liar_latency_ms=1000 * latency_s,
            newcomer_shares={"honest": 1, "liar": 1},
        )
        for latency_s in (17, 45)
    },
    "new-half-liar-fast-gate": Workload(
        {"newcomer": 200}, gate_ms=6000, newcomer_shares={"honest": 1, "liar": 1}
    ),
    "new-half-liar-heavy-tail": Workload(
        {"newcomer": 200}, link_sigma=1, newcomer_shares={"honest": 1, "liar": 1}
    ),
    "short-target": Workload({"newcomer": 400}, parameters=SHORT_TURN_PARAMETERS),
    "short-half-liar": Workload({"honest": 100, "liar": 100}, parameters=SHORT_TURN_PARAMETERS),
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
    figures = {
        "paid_per_hour": len(times_ms) / hour_count,
        "in_second_half": 2
        * sum(2 * item > hour_count * HOUR_MS for item in times_ms)
        / hour_count,
        "first_version_s": times_ms[0] / 1000,
        "max_gap_s": max(end - start for start, end in itertools.pairwise(times_ms)) / 1000,
        "turn_s": statistics.fmean(map(measure_training_s, accepted_turns)),
        "lineage_share": sum(map(measure_training_s, accepted_turns))
        / sum(map(measure_training_s, honest_turns)),
        "slow_share": 4 * statistics.fmean(turn.account_id in slow_ids for turn in accepted_turns),
        "byte_share": statistics.fmean(
            model.devices[turn.account_id].byte_share for turn in accepted_turns
        ),
        "late_count": sum(
            2 * turn.submission.time_ms > turn.due_ms + turn.deadline_ms for turn in accepted_turns
        ),
        "honest_fee_count": sum(
            not turn.version and turn.settlement.forfeited > 0
            for turn in select_turns("honest", "slow")
        ),
        "hostile_loss": sum(
            turn.settlement.forfeited for turn in select_turns("liar", "cheat", "vanish")
        ),
    }
    return f"{name} seed={seed} " + " ".join(
        f"{key}={round(value, 2):g}" for key, value in figures.items()
    )


@click.command(help=__doc__)
@click.argument("names", nargs=-1, type=click.Choice(list(WORKLOADS)))
@click.option("--seed", "seeds", type=int, multiple=True, default=[0])
@click.option("--hour-count", default=4, show_default=True)
@click.option("--process-count", default=4, show_default=True)
def run_benchmark(names, seeds, hour_count, process_count):
    arguments = itertools.product(names or WORKLOADS, seeds, [hour_count])
    with multiprocessing.Pool(process_count) as pool:
        click.echo("\n".join(pool.starmap(measure_workload, arguments, chunksize=1)))


if __name__ == "__main__":
    run_benchmark()
