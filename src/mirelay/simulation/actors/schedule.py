"""The seeded schedule of the turns that are not honest."""

import random
from collections import Counter
from collections.abc import Mapping

from mirelay.protocol.types import Message
from mirelay.simulation.scenario import (
    ACCOUNT_GROUP,
    REPEATED_WITHDRAWAL,
    VANISH,
    WATCHER,
    Scenario,
)

_TURN_COUNTS = {ACCOUNT_GROUP: None, WATCHER: None, REPEATED_WITHDRAWAL: 3}


class ScriptedTurn(Message, frozen=True):
    """An account of its own joins the queue when the head reaches `release_version`."""

    behavior: str
    release_version: int
    turn_count: int | None = 1  # None: it queues again throughout the run.
    queue_position: int = 0  # Otherwise an account that loads no torch would always be the first.


def create_schedule(scenario: Scenario) -> list[ScriptedTurn]:
    """Return exact counts, spread evenly with jitter, so that a short run shows every behavior.

    The counts assume that every honest turn is accepted and that no other turn is.
    """
    population = scenario.population
    honest_fraction = 1 - population.cheater_fraction - population.vanish_fraction
    total_count = scenario.turn_count / honest_fraction
    behaviors = [
        *_apportion_turns(population.cheater_mix, round(total_count * population.cheater_fraction)),
        *[VANISH] * round(total_count * population.vanish_fraction),
    ]
    generator = random.Random(scenario.seed)
    generator.shuffle(behaviors)
    # Each account waits behind the honest ones, so without a lead the first turns would be honest.
    lead_count = population.honest_count
    version_count = get_release_limit(scenario) + lead_count
    light_count = scenario.light_clients.online_count if scenario.light_clients else 0

    def create_turn(behavior: str, version: int, turn_count: int | None) -> ScriptedTurn:
        if turn_count is None:
            version = generator.randint(0, lead_count)
        if version > lead_count:
            return ScriptedTurn(behavior, version - lead_count, turn_count)
        return ScriptedTurn(
            behavior, 0, turn_count, light_count + min(version, scenario.turn_count)
        )

    schedule = []
    for index, behavior in enumerate(behaviors):
        version = int((index + generator.random()) * version_count / len(behaviors))
        schedule.append(create_turn(behavior, version, _TURN_COUNTS.get(behavior, 1)))
    for behavior in Counter(population.hostile_tickets).elements():
        schedule.append(create_turn(behavior, 0, None))
    return sorted(schedule, key=lambda turn: turn.release_version)


def get_release_limit(scenario: Scenario) -> int:
    """Return the version by which all accounts queue, two rounds of honest turns before the end."""
    return max(0, scenario.turn_count - 2 * scenario.population.honest_count - 1)


def _apportion_turns(weights: Mapping[str, float], turn_count: int) -> list[str]:
    """Apply the Sainte-Lague method, which breaks ties in the order of `weights`."""
    counts: Counter[str] = Counter()
    for _ in range(turn_count):
        counts[max(weights, key=lambda name: weights[name] / (2 * counts[name] + 1))] += 1
    return list(counts.elements())
