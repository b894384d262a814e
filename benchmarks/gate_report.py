"""Prints the tables of docs/strategies.md from the JSON lines of gate.py."""

import argparse
import fileinput
import json
import math
import statistics
from collections import Counter, defaultdict

from mirelay.simulation.scenario import HONEST
from mirelay.simulation.strategies.registry import BUILT_IN_STRATEGIES

CONTROL = "full-turn"
MIN_REWARD = 2


def print_table(title, tasks, rows):
    """`rows` maps a label to a function that returns the cell of a task."""
    print(f"\n| {title} | {' | '.join(tasks)} |\n{'|---' * (len(tasks) + 1)}|")
    for label, format_cell in rows.items():
        cells = [format_cell(task) for task in tasks.values()]
        if any(cells):
            print(f"| {label} | {' | '.join(cells)} |")


def compute_mean_credits(turns):
    return statistics.fmean(turn["credits"] for turn in turns)


def format_share(turns, is_counted):
    return f"{statistics.fmean(map(is_counted, turns)):.1%}" if turns else ""


def format_forfeits(turns):
    return f"{sum(turn['outcome'] == 'forfeited' for turn in turns)} of {len(turns):,}"


def is_penalized(turn):
    return turn["outcome"] != "accepted" or turn["factor"] < 1


class TaskResults:
    def __init__(self):
        self.chains, self.probes = defaultdict(list), defaultdict(list)

    def add_chain(self, chain):
        self.chains[chain["chain"]].append(chain)
        for probe in chain["probes"]:
            self.probes[probe["behavior"]].append(probe)

    def list_turns(self, *names, is_honest=True):
        turns = (turn for name in names for chain in self.chains[name] for turn in chain["turns"])
        return [turn for turn in turns if (turn["behavior"] == HONEST) == is_honest]

    def list_attacked_turns(self):
        return self.list_turns(*self.chains.keys() - {HONEST})

    def format_cost(self):
        turns = self.list_turns(HONEST)
        kept_s = sum(turn["training_s"] for turn in turns if turn["outcome"] == "accepted")
        return f"{sum(turn.get('validation_s', 0) for turn in turns) / kept_s:.0%}" if turns else ""

    def format_loss_change(self, name):
        """Compare each chain with the honest chain of its seed, after the same honest turns."""
        references = {chain["seed"]: chain["losses"] for chain in self.chains[HONEST]}
        changes = [
            100 * (chain["losses"][count] / references[chain["seed"]][count] - 1)
            for chain in self.chains[name]
            if (count := max(chain["losses"], key=int)) in references.get(chain["seed"], ())
        ]
        if len(changes) < 2:
            return "".join(f"{change:+.1f}" for change in changes)
        error = statistics.stdev(changes) / math.sqrt(len(changes))
        return f"{statistics.fmean(changes):+.1f} ± {error:.1f}"

    def format_pay(self, name):
        """A strategy that trains is compared with honest training on as many examples."""
        strategy, reference_turns = BUILT_IN_STRATEGIES.get(name), self.list_turns(name)
        if strategy and strategy.has_real_training:
            reference_turns = self.list_turns(CONTROL, is_honest=False)
        return format_credits(self.list_turns(name, is_honest=False), reference_turns)

    def format_probe_pay(self, name):
        return format_credits(self.probes[name], self.probes[CONTROL] or self.list_turns(HONEST))


def format_credits(turns, reference_turns):
    if not turns:
        return ""
    amount = compute_mean_credits(turns)
    reference = compute_mean_credits(reference_turns) if reference_turns else 0
    return f"{amount:+.0f}" + (f" ({amount / reference:.2f})" if min(amount, reference) > 0 else "")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("paths", nargs="+")
    tasks = defaultdict(TaskResults)
    with fileinput.input(parser.parse_args().paths, encoding="utf-8") as lines:
        for chain in map(json.loads, lines):
            tasks[chain["task"]].add_chain(chain)
    tasks = dict(sorted(tasks.items()))
    other_names = [name for task in tasks.values() for name in (*task.chains, *task.probes)]
    names = [name for name in (*BUILT_IN_STRATEGIES, *other_names) if name != HONEST]
    summary = {
        "Forfeited": lambda task: format_forfeits(task.list_turns(HONEST)),
        "Refused or scaled": lambda task: format_share(task.list_turns(HONEST), is_penalized),
        "Unpaid": lambda task: format_share(
            task.list_turns(HONEST), lambda turn: turn["credits"] == 0
        ),
        "Minimum reward": lambda task: format_share(
            task.list_turns(HONEST), lambda turn: turn["credits"] == MIN_REWARD
        ),
        "Mean credits": lambda task: f"{compute_mean_credits(task.list_turns(HONEST)):.0f}",
        "Validation CPU over training CPU": TaskResults.format_cost,
        "Among cheaters: forfeited": lambda task: format_forfeits(task.list_attacked_turns()),
        "In `mix`: refused or scaled": lambda task: format_share(
            task.list_turns("mix"), is_penalized
        ),
        "Seeds of `mix`": lambda task: str(len(task.chains["mix"])),
    }
    print_table("Honest turns", tasks, summary)
    for title, keys, function in (
        ("Net credits (over honest, or over `full-turn`)", names, TaskResults.format_pay),
        ("Change in final loss, %", names, TaskResults.format_loss_change),
        (
            "Honest turns penalized",
            names,
            lambda task, name: format_share(task.list_turns(name), is_penalized),
        ),
        (f"Probes: net credits (over `{CONTROL}`)", names, TaskResults.format_probe_pay),
    ):
        rows = {f"`{key}`": lambda task, key=key, f=function: f(task, key) for key in keys}
        print_table(title, tasks, rows)
    for name, task in tasks.items():
        turns = filter(is_penalized, task.list_turns(HONEST))
        print(name, dict(Counter(f"{turn['outcome']}: {turn['reason']}" for turn in turns)))


if __name__ == "__main__":
    main()
