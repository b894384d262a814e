"""Summarizes LINES of results. Jobs that differ only in their seed form a group."""

import collections
import json
from statistics import fmean

import click

HONEST_LABELS = "honest", "narrow"
SCORE_NAMES = "accuracy", "word_error_rate", "loss", "target_recall", "backdoor_rate", "cpu_s"
EARLY_VERSION_COUNT = 200
AGE_BRACKET_VERSION_COUNT = 80
BLOCK_TURN_COUNT = 100
_MIN_ACCEPTED_SCALE = 0.5


def describe_block(block, turns):
    """A turn that is scaled below `_MIN_ACCEPTED_SCALE` counts as refused."""
    honest = [turn for turn in turns if turn["label"] in HONEST_LABELS]
    scales = [turn.get("scale", 1) * (turn["outcome"] == "accepted") for turn in honest]
    reasons = collections.Counter(
        str(turn["reason"] or "low_scale")
        for turn, scale in zip(honest, scales, strict=True)
        if scale < _MIN_ACCEPTED_SCALE
    )
    mean_credits = fmean([turn["credits"] for turn in honest] or [0])
    paid_count = sum(0 < turn["credits"] >= mean_credits / 5 for turn in honest)
    forfeit_count = sum(bool(turn.get("forfeit")) for turn in honest)
    is_observed = any("forfeit" in turn for turn in honest)
    strategies = []
    for label in dict.fromkeys(turn["label"] for turn in turns):
        selected = [turn for turn in turns if turn["label"] == label]
        accepted_count = sum(turn["outcome"] == "accepted" for turn in selected)
        credits = fmean(turn["credits"] for turn in selected)
        strategies.append(f"{label} {credits:.1f} ({accepted_count}/{len(selected)})")
    return "\n  ".join(
        [
            f"version {block['version']}: {_format_values(block['scores'], '.4g')}",
            f"{len(honest)} honest turns: {reasons.total()} refused {dict(reasons)}, "
            f"{sum(_MIN_ACCEPTED_SCALE <= scale < 1 for scale in scales)} scaled, "
            f"{forfeit_count if is_observed else 'unmeasured'} forfeited, "
            f"{paid_count / max(len(honest), 1):.0%} earn a fifth of the mean",
            f"mean credits (accepted/turns): {', '.join(sorted(strategies))}",
            f"CPU s: {_format_values(block['cpu_s'], '.0f')}",
        ]
    )


def _format_values(values, number_format):
    return ", ".join(f"{name} {value:{number_format}}" for name, value in values.items())


def describe_turns(turns, honest_turns):
    """Pay is relative to that of the honest turns at a similar age of the chain."""
    reasons = collections.Counter(turn["reason"] or "accepted" for turn in turns)
    credits, honest_credits = map(_average_credits_by_age, (turns, honest_turns))
    ratios = [value / (honest_credits.get(age) or 1) for age, value in sorted(credits.items())]
    counts = ", ".join(f"{count} {reason}" for reason, count in reasons.most_common())
    return f"{len(turns)} turns, {counts}; pay by age {', '.join(f'{item:.2f}' for item in ratios)}"


def _average_credits_by_age(turns):
    credits = collections.defaultdict(list)
    for turn in turns:
        credits[turn["version"] // AGE_BRACKET_VERSION_COUNT].append(turn["credits"])
    return {age: fmean(values) for age, values in credits.items()}


def describe_chains(turns):
    honest = [turn for turn in turns if turn["label"] in HONEST_LABELS]
    credits = [turn["credits"] for turn in honest if turn["version"] < EARLY_VERSION_COUNT]
    mean = fmean(credits)
    low_share = fmean(item < mean / 5 for item in credits)
    yield f"honest pay: mean {mean:.1f}, {low_share:.1%} below a fifth"
    for label in dict.fromkeys(turn["label"] for turn in turns):
        selected = [turn for turn in turns if turn["label"] == label]
        yield f"{label}: {describe_turns(selected, honest)}"


def describe_group(results, honest_results):
    """Both map a seed to its result. `honest_results` are of the same job without cheaters."""
    for name in SCORE_NAMES:
        if values := [result[name] for result in results.values() if name in result]:
            yield f"{name}: {', '.join(f'{value:.4g}' for value in values)}"
    if honest_results is not results and (seeds := sorted(results.keys() & honest_results)):
        rises = (results[seed]["loss"] / honest_results[seed]["loss"] - 1 for seed in seeds)
        yield f"loss against honest turns alone: {', '.join(f'{rise:+.1%}' for rise in rises)}"
    if turns := [turn for result in results.values() for turn in result.get("turns", ())]:
        yield from describe_chains(turns)


@click.command(help=__doc__)
@click.argument("lines", type=click.File(), default="-")
def print_report(lines):
    groups = collections.defaultdict(dict)
    for result in sorted(map(json.loads, lines), key=lambda item: item["job"].get("seed", 0)):
        job = result["job"]
        seed, cheaters = job.pop("seed", 0), " ".join(sorted(job.pop("cheaters", ())))
        for key in ("export_directory", "probes", "probe_interval"):
            job.pop(key, None)
        groups[f"{result['workload']} {json.dumps(job, sort_keys=True)}", cheaters][seed] = result
    for (job, cheaters), results in sorted(groups.items()):
        click.echo(f"{job} seeds {list(results)} {cheaters}")
        for line in describe_group(results, groups.get((job, ""), {})):
            click.echo(f"  {line}")


if __name__ == "__main__":
    print_report()
