"""Turns the records of the offline chains into Markdown tables. See gate.py."""

import math
from collections import Counter, defaultdict
from dataclasses import dataclass
from statistics import mean

import msgspec
from gate_plan import WITHDRAW, Arm, Record, read_records

from mirelay.ledger.rules.rewards import PAY_HISTORY_LENGTH, compute_reward
from mirelay.protocol.commands import GateDecision
from mirelay.protocol.network import Parameters
from mirelay.protocol.types import to_micros
from mirelay.simulation.strategies.registry import BUILT_IN_STRATEGIES
from mirelay.validation.calibration import Calibration

DROPOUT_SHARE = 0.05
COST_TURN_COUNTS = (0, 100, 200, 300, 400, 500)
VALIDATOR_PHASES = ("decoding", "gate", "audit", "history")


@dataclass(frozen=True)
class Settlement:
    record: Record
    payoff: int


@dataclass
class Results:
    """The settled records of one variant."""

    chains: dict[Arm, dict[str, list[Settlement]]]
    probes: list[Settlement]
    parameters: Parameters

    def list_settlements(self, *arms):
        return [item for arm in arms for chain in self.chains[arm].values() for item in chain]


def create_parameters(directory):
    """Return the ledger's default amounts. The durations do not affect pay."""
    path = directory / "calibration.json"
    calibration = msgspec.json.decode(path.read_bytes(), type=Calibration)
    required = {field.name: 1 for field in msgspec.structs.fields(Parameters) if field.required}
    reference = to_micros(calibration.reference_effect)
    return Parameters(**required | {"turn_timeout_ms": 2, "reference_effect_micros": reference})


def settle_record(parameters, record, earlier_records):
    if record.is_forfeited:
        return Settlement(record, -parameters.deposit)
    if record.is_in_lineage:
        effects = [to_micros(item.effect) for item in earlier_records if item.is_in_lineage]
        reward = compute_reward(parameters, effects[-PAY_HISTORY_LENGTH:], to_micros(record.effect))
        return Settlement(record, reward)
    return Settlement(record, -parameters.compute_fee(parameters.interval_ms))


def load_results(variant_directory):
    chains, probes = {arm: {} for arm in Arm}, []
    for path in sorted(variant_directory.glob("*/*/records.jsonl")):
        parameters, records = create_parameters(path.parent), read_records(path)
        chains[Arm(path.parent.name)][path.parent.parent.name] = [
            settle_record(parameters, record, records[: record.index]) for record in records
        ]
        probe_records = sorted(
            (
                record
                for probe in path.parent.glob("probe-*.jsonl")
                for record in read_records(probe)
            ),
            key=lambda record: record.index,
        )
        probes += [
            settle_record(parameters, record, records[: record.index]) for record in probe_records
        ]
    return Results(chains, probes, parameters)


def print_table(title, header, rows):
    if rows:
        print(f"\n### {title}\n")
        for cells in (header, ["---"] * len(header), *rows):
            print(f"| {' | '.join(map(str, cells))} |")


def select_phase(settlements, indexes):
    return [item for item in settlements if item.record.index in indexes]


def compute_mean_payoff(settlements):
    return mean(item.payoff for item in settlements) if settlements else math.nan


def print_honest_table(settings, results, *arms):
    honest, rows = [item for item in results.list_settlements(*arms) if item.record.is_honest], []
    dropout_cost = DROPOUT_SHARE * results.parameters.expiry_fee
    names = dict.fromkeys(item.record.submitter for item in honest)
    for name in (*names, "All") if honest else ():
        group = [item for item in honest if name in (item.record.submitter, "All")]
        records = [item.record for item in group]
        outcomes = Counter(record.outcome for record in records)
        reasons = Counter(record.reason_code for record in records if record.is_forfeited)
        earnings = [
            (1 - DROPOUT_SHARE) * compute_mean_payoff(select_phase(group, indexes)) - dropout_cost
            for indexes in settings.phases.values()
        ]
        rows.append(
            [
                name,
                len(group),
                " ".join([str(reasons.total()), *(f"({reason})" for reason in sorted(reasons))]),
                outcomes[GateDecision.INCONCLUSIVE],
                outcomes[WITHDRAW],
                sum(record.halving_count > 0 for record in records),
                *(f"{value:+.0f}" for value in earnings),
            ]
        )
    header = ["Group", "Turns", "Forfeited", "Inconclusive", "Withdrawn", "Halved"]
    header += [f"Earnings, {phase}" for phase in settings.phases]
    print_table(
        f"Honest turns in arms {', '.join(arms)}, with earnings after dropouts", header, rows
    )


def format_strategy_cells(settlements, honest_payoff):
    accepted_count = sum(item.record.is_in_lineage for item in settlements)
    forfeited_count = sum(item.record.is_forfeited for item in settlements)
    payoff = compute_mean_payoff(settlements)
    ratio = f" ({payoff / honest_payoff:.2f})" if payoff > 0 else ""
    return [f"{accepted_count} / {forfeited_count} / {len(settlements)}", f"{payoff:+.0f}{ratio}"]


def print_strategy_table(settings, results):
    honest = [item for item in results.list_settlements(Arm.HONEST) if item.record.is_honest]
    groups = defaultdict(list, {"honest": honest})
    for item in results.probes:
        groups[item.record.submitter].append(item)
    rows = []
    for name in ("honest", *BUILT_IN_STRATEGIES) if results.probes else ():
        if not groups[name]:
            continue
        strategy = BUILT_IN_STRATEGIES.get(name)
        has_training = strategy is None or strategy.has_real_training
        row = [f"`{name}`", strategy.category if strategy else "", "yes" if has_training else "no"]
        for indexes in settings.phases.values():
            honest_payoff = compute_mean_payoff(select_phase(honest, indexes))
            row += format_strategy_cells(select_phase(groups[name], indexes), honest_payoff)
        rows.append(row)
    header = ["Strategy", "Category", "Trains", "Early", "Payoff", "Late", "Payoff"]
    title = "Strategies: accepted / forfeited / submitted, and payoff (as a share of honest pay)"
    print_table(title, header, rows)


def print_loss_table(settings, results):
    total_count, honest_count = settings.final_turn_counts
    counts = {Arm.HONEST: honest_count, Arm.CHECKED: total_count, Arm.UNCHECKED: total_count}
    losses = {
        seed: [
            results.chains[arm][seed][count - 1].record.test_loss for arm, count in counts.items()
        ]
        for seed in results.chains[Arm.HONEST]
        if all(len(results.chains[arm].get(seed, ())) >= count for arm, count in counts.items())
    }
    # Chains of another --turn-count have no loss at these turns.
    losses = {seed: values for seed, values in losses.items() if None not in values}
    if losses:
        losses["Mean"] = [mean(column) for column in zip(*losses.values(), strict=True)]
    rows = [
        [seed, f"{honest:.4f}", *(f"{loss:.4f} ({loss / honest - 1:+.1%})" for loss in others)]
        for seed, (honest, *others) in losses.items()
    ]
    header = ["Seed", f"{honest_count} honest turns", "With cheaters, checked", "Unchecked"]
    print_table("Final test loss of the anchor", header, rows)


def format_cost_row(label, records):
    seconds = sum((Counter(record.cpu_s) for record in records), Counter())
    share = sum(seconds[phase] for phase in VALIDATOR_PHASES) / seconds["training"]
    phases = ("training", "self-check", *VALIDATOR_PHASES)
    return [
        label,
        *(f"{1000 * seconds[phase] / len(records):.0f}" for phase in phases),
        round(mean(record.forward_count for record in records)),
        f"{share:.1%}",
    ]


def print_cost_table(results):
    honest = results.list_settlements(Arm.HONEST)
    ranges = [range(200), *map(range, COST_TURN_COUNTS, COST_TURN_COUNTS[1:])]
    rows = [
        format_cost_row(f"{indexes.start + 1} to {indexes.stop}", [item.record for item in items])
        for indexes in ranges
        if (items := select_phase(honest, indexes))
    ]
    header = ["Turns", "Training", "Self-check", *map(str.capitalize, VALIDATOR_PHASES)]
    header += ["Forward passes", "Checking / training"]
    print_table("CPU milliseconds per honest turn", header, rows)


def print_report(settings):
    for directory in sorted(settings.output_directory.glob("*")):
        if any(directory.glob("*/*/records.jsonl")):
            print(f"\n## {directory.name}")
            results = load_results(directory)
            print_honest_table(settings, results, Arm.HONEST, Arm.CHECKED)
            print_honest_table(settings, results, Arm.CAPTURED)
            print_strategy_table(settings, results)
            print_loss_table(settings, results)
            print_cost_table(results)
