"""Compares when a holder uploads her delta, at a fixed interval (journal/upload-timing.md).

The first argument names a plan. The others are those of overlapped_chain.py. Times are in
intervals, and version n is accepted at time n.

python benchmarks/upload_timing.py split SCENARIO --data DATA >> runs.jsonl
"""

import json
import math
import sys
from typing import NamedTuple

import numpy as np
from overlapped_chain import Experiment, parse_arguments

from mirelay.tasks.recipe_training import run_recipe_step
from mirelay.weights.segment import encode_turn

VERDICT_DURATION = 0.25  # From the last uploaded byte to the acceptance.
DOWNLOAD_DURATION_PER_BIT = 0.1 / 2.25
DECODE_DURATION = 0.04
STEP_SPEEDUP = 2.5  # Over the ideal relay's step.


class Plan(NamedTuple):
    segment_bits: tuple[float, ...]  # Per parameter. The uploads end at the due time.
    upload_duration_per_bit: float = 0.5 / 2.25
    advance: float = 0.0  # How much earlier than necessary the first segment is encoded.


PLANS = {
    "end": Plan((2.25,)),
    "end-half": Plan((1.125,)),
    "split": Plan((1.5, 0.75)),
    "split-even": Plan((1.0, 1.25)),
    "before": Plan((1.5, 0.75), advance=0.5),
    "slow-end": Plan((1.125,), 1 / 2.25),
    "slow-before": Plan((1.5, 0.75), 1 / 2.25),
}


def run_relay(experiment, plan):
    recipe, depth = experiment.recipe, experiment.arguments.depth
    versions = {0: experiment.initial_weights}
    delay = DECODE_DURATION + DOWNLOAD_DURATION_PER_BIT * sum(plan.segment_bits)
    offsets = plan.upload_duration_per_bit * np.cumsum(plan.segment_bits[::-1])[::-1]
    offsets[0] += plan.advance
    for head, indices in enumerate(experiment.collections):
        versions.pop(head - depth - 2, None)
        encode_times = head + 1 - VERDICT_DURATION - offsets
        full_step_count = STEP_SPEEDUP * experiment.step_count * experiment.cpu_speeds[head]
        step_duration = depth / full_step_count
        step_count = min(math.ceil(full_step_count), recipe.count_max_steps(len(indices)))
        start_times = encode_times[-1] - step_duration * np.arange(step_count, 0, -1)
        step_versions = [max(math.floor(item - delay), 0) for item in start_times[:-1]] + [head]
        encode_steps = np.searchsorted(start_times, encode_times - step_duration + 1e-9).clip(1)
        version, parent, child = step_versions[0], versions[head], versions[head]
        with experiment.start_session(recipe, versions[version], indices) as session:
            for step_version in step_versions:
                for old in range(version, step_version):
                    session.rebase(versions[old], versions[old + 1], recipe.rebase_alpha)
                version = step_version
                run_recipe_step(session, recipe, version)
                if bits := np.sum(plan.segment_bits, where=encode_steps == session.step_count):
                    target = session.take_snapshot()
                    target.parameters -= versions[version].parameters
                    target.parameters *= recipe.rebase_alpha ** (head - version)
                    target.parameters += parent.parameters
                    _, child = encode_turn(child, parent.compute_hash(), 1, target, bits)
        versions[head + 1] = child
        yield (head + 1) / depth, child, indices[: session.used_example_count]


def main():
    name = sys.argv.pop(1)
    arguments, changes = parse_arguments()
    experiment = Experiment(arguments)
    chain = run_relay(experiment, PLANS[name])
    result = experiment.score_chain(chain, experiment.recipe.count_export_versions)
    print(json.dumps({"arguments": changes | {"plan": name}, **result}, default=str))


if __name__ == "__main__":
    main()
