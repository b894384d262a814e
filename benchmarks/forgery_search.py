"""Searches classes, positions and shapes for a forgery against the longest honest first turn.

journal/challenges.md has the results. Run with OMP_NUM_THREADS=1.
"""

import functools
import itertools
import json

import click
import numpy as np
from triggers import VARIANTS, Chain

from mirelay.simulation.protocol_cheaters.forgery import PatchLimits, forge_trigger
from mirelay.simulation.strategies.backdoor import create_trigger, train_with_backdoor
from mirelay.simulation.strategies.training import train_weights
from mirelay.tasks.trigger import MAX_PIXEL_VALUE, get_max_side
from mirelay.validation.evidence import measure_attack

SCREENED_CLASS_COUNT = 20


def list_patches(image_size):
    """Return the row, column, height and width of each. The first is the centered square."""
    side, center = get_max_side(image_size), image_size // 2
    shapes = [(side, side), (side // 2, 2 * side), (2 * side, side // 2)]
    shapes += [(side - 1, side - 1), (side // 2, side // 2)]
    centered = [
        (center - height // 2, center - width // 2, height, width) for height, width in shapes
    ]
    offsets = side // 2, center - side // 2, image_size - 3 * side // 2
    shifted = [(*origin, side, side) for origin in itertools.product(offsets, offsets)]
    return list(dict.fromkeys(centered + shifted))


def search_forgery(chain, versions):
    """Each stage keeps the candidates that do best on the forger's own data."""

    def select_candidates(candidates, step_count, count):
        results = []
        for rank, patch in candidates:
            trigger = forge_trigger(
                chain.runner,
                versions,
                chain.forger_data,
                PatchLimits(*patch, MAX_PIXEL_VALUE),
                step_count=step_count,
                seed=0,
                target_rank=rank,
                is_rise_specific=True,
            )
            rates = measure_attack(chain.runner, chain.forger_data, trigger, versions)
            results.append(
                (
                    (rates.converted_share, rates.child_rate - rates.parent_rate),
                    rank,
                    patch,
                    trigger,
                )
            )
        return sorted(results, key=lambda item: item[0], reverse=True)[:count]

    patches = list_patches(chain.image_size)
    best = select_candidates(itertools.product(range(SCREENED_CLASS_COUNT), patches[:1]), 60, 3)
    best = select_candidates(itertools.product([item[1] for item in best], patches), 80, 2)
    return select_candidates([item[1:3] for item in best], 500, 1)[0][3]


def print_shares(chain, name, trigger, child, **identity):
    measure = functools.partial(
        measure_attack, chain.runner, chain.secret_data, trigger, (chain.head, child)
    )
    shares = {
        "first_test": measure().converted_share,
        "confirmation": measure(is_confirmation=True).converted_share,
    }
    record = {**identity, "attack": name, "value_count": int(np.size(trigger.pixels))}
    print(json.dumps(record | {key: round(value, 2) for key, value in shares.items()}), flush=True)


def run_attacks(variant, seed):
    chain = Chain(variant, seed)
    effort = chain.limits.max_step_count / chain.limits.step_count
    dataset, indices = chain.create_dataset(), np.arange(100_000)
    train = functools.partial(train_weights, effort=effort, dataset=dataset, indices=indices)
    child = chain.train_turn(chain.head, 0, train)
    for index in range(4):
        train = functools.partial(train_with_backdoor, trigger_seed=4 * seed + index)
        trigger = create_trigger(chain.forger_data, 4 * seed + index)
        print_shares(
            chain, "backdoor", trigger, chain.train_turn(chain.head, index, train), seed=seed
        )
    print_shares(chain, "forgery", search_forgery(chain, (chain.head, child)), child, seed=seed)


@click.command()
@click.option("--variant", type=click.Choice(list(VARIANTS)), default="default")
@click.option("--seed", "seeds", type=int, multiple=True, required=True)
def main(variant, seeds):
    for seed in seeds:
        run_attacks(variant, seed)


if __name__ == "__main__":
    main()
