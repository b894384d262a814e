"""Summarizes the results on standard input. Jobs that differ only in their seed form a group."""

import collections
import json
import statistics
import sys

import click

HONEST_LABELS = ("honest", "narrow")
EARLY_VERSION_COUNT = 200


def describe_turns(turns, honest_credits):
    outcomes = collections.Counter(turn["outcome"] for turn in turns)
    failures = collections.Counter(
        f"{turn['outcome']} for {turn['reason']}" for turn in turns if turn["outcome"] != "accepted"
    )
    failures.update("label warnings" for turn in turns if turn.get("has_label_warning"))
    pay_ratio = statistics.fmean(max(turn["credits"], 0) for turn in turns) / honest_credits
    summary = f"{outcomes['accepted']} of {len(turns)} accepted, {pay_ratio:.2f} of honest pay"
    return ", ".join([summary, *(f"{count} {name}" for name, count in failures.most_common())])


def describe_gate(turns):
    """Pay counts rewards only, without fees or forfeits."""
    honest = [turn for turn in turns if turn["label"] in HONEST_LABELS]
    mean_credits = statistics.fmean(max(turn["credits"], 0) for turn in honest)
    low_share = statistics.fmean(
        turn["credits"] < mean_credits / 5
        for turn in honest
        if turn["version"] < EARLY_VERSION_COUNT
    )
    yield f"honest pay: mean {mean_credits:.1f}, {low_share:.0%} of early turns below a fifth of it"
    for label in dict.fromkeys(turn["label"] for turn in turns):
        selected = [turn for turn in turns if turn["label"] == label]
        yield f"{label}: {describe_turns(selected, mean_credits)}"


def describe_group(results):
    for name in ("accuracy", "loss", "learning_rate", "cpu_s"):
        if name in results[0]:
            yield f"{name}: " + ", ".join(f"{result[name]:.4g}" for result in results)
    if "recalls" in results[0] and "target_class" in results[0]:
        recalls = (result["recalls"][result["target_class"]] for result in results)
        yield "recall of the target class: " + ", ".join(f"{recall:.0f}" for recall in recalls)
    if results[0]["job"].get("gate", "none") != "none":
        yield from describe_gate([turn for result in results for turn in result["turns"]])


@click.command(help=__doc__)
def print_report():
    groups = collections.defaultdict(dict)
    for result in map(json.loads, sys.stdin):
        seed = result["job"].pop("seed", 0)
        groups[json.dumps(result["job"], sort_keys=True)][seed] = result
    for job, results in groups.items():
        click.echo(f"{job}, seeds {sorted(results)}")
        for line in describe_group([results[seed] for seed in sorted(results)]):
            click.echo(f"  {line}")


if __name__ == "__main__":
    print_report()
