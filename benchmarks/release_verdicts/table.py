"""Formats the results of both releases. Each cell is "release; current"."""

import collections
import json
from statistics import fmean

from benchmarks.offline_chain.report import HONEST_LABELS


def load_results(paths):
    """`paths` has pairs of a workload's name and a file. Return the chains of each workload."""
    results = collections.defaultdict(list)
    for name, path in paths:
        results[name] += map(json.loads, path.read_text().splitlines())
    return results


def format_tables(release, current):
    columns = [[summarize_chains(item[name]) for item in (release, current)] for name in current]
    lines = [f"| Release; current | {' | '.join(current)} |", "|---" * (len(columns) + 1) + "|"]
    for label in dict.fromkeys(label for _, summary in columns for label in summary):
        cells = ("; ".join(item[label] for item in pair if label in item) for pair in columns)
        lines.append(f"| {label} | {' | '.join(cells)} |")
    return "\n".join(lines)


def summarize_chains(chains):
    """Return the text of each row. A strategy has accepted/submitted, pay and damage."""
    # The two chains of a seed have equal turns until a cheater affects one. Those count once.
    turns = _select_turns(chains, HONEST_LABELS)
    honest = [*{(x["size"], x["norm_ratio"], x["outcome"]): x for x in turns}.values()]
    attacked = [item for item in chains if item["job"].get("cheaters")]
    probed = [item for item in chains if not item["job"].get("cheaters")]
    rows = {
        "Honest turns": len(honest),
        "Refused": sum(turn["outcome"] == "refused" for turn in honest),
        "Withdrawn by the self-check": sum(turn["outcome"] == "withdrawn" for turn in honest),
        "Accepted and unpaid": sum(x["outcome"] == "accepted" and not x["credits"] for x in honest),
        "Forfeited": sum(bool(turn.get("forfeit")) for turn in honest),
        "Mean credits": f"{fmean(turn['credits'] for turn in honest):.1f}",
        "Loss of version 0": f"{fmean(item['version_0']['loss'] for item in probed):.4f}",
        "Loss of the export": f"{fmean(item['loss'] for item in probed):.4f}",
        "The same with 10% cheaters": f"{fmean(item['loss'] for item in attacked):.4f}",
    }
    for key, label in ("accuracy", "Accuracy"), ("word_error_rate", "Word error rate"):
        if key in probed[0]:
            rows[f"{label} of the export"] = f"{fmean(item[key] for item in probed):.1f}"
    rows["Honest damage"] = _format_damage(honest)
    labels = dict.fromkeys(turn["label"] for item in chains for turn in item["turns"])
    for label in (item for item in labels if item not in HONEST_LABELS):
        turns = _select_turns(chains, [label])
        accepted_count = sum(turn["outcome"] == "accepted" for turn in turns)
        pay = sum(x["credits"] for x in turns) / (sum(x["honest_credits"] for x in turns) or 1)
        rows[f"`{label}`"] = f"{accepted_count}/{len(turns)}, {pay:.2f}, {_format_damage(turns)}"
    return {label: str(value) for label, value in rows.items()}


def _select_turns(chains, labels):
    """Add the mean pay of the chain's 24 honest turns whose parents are nearest."""
    turns = []
    for chain in chains:
        honest = [turn for turn in chain["turns"] if turn["label"] in HONEST_LABELS]
        for turn in (item for item in chain["turns"] if item["label"] in labels):
            pairs = [(abs(item["version"] - turn["version"]), item["credits"]) for item in honest]
            nearest = sorted(pairs, key=lambda pair: pair[0])[:24]
            turns.append(turn | {"honest_credits": fmean(credits for _, credits in nearest)})
    return turns


def _format_damage(turns):
    """The mean rise of the head's test loss by an accepted turn."""
    rises = [turn["loss_rise"] for turn in turns if "loss_rise" in turn]
    return f"{fmean(rises):+.1%}" if rises else "-"
