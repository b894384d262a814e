"""A device declines turns that would all expire, since they would defer its account."""

import dataclasses

import pytest

from mirelay.cli.activities import ContributorActivity
from tests.contributor.scripted import ScriptedContributor


@pytest.mark.slow
async def test_device_that_cannot_meet_the_timeout_waits_until_it_can(network):
    state, turn_counts, headlines = await network.create_account(), [], []

    class TemporarilySlowContributor(ScriptedContributor):
        async def measure_benchmark_budget(self):
            await super().measure_benchmark_budget()
            turn_counts.append(len((await network.get_account(state)).turn_ids))
            headlines.append(ContributorActivity(self).get_activity().headline)
            if len(turn_counts) <= 2:
                self.benchmark_budget = dataclasses.replace(self.benchmark_budget, startup_ms=10**7)

    (turn,) = await network.contribute(state, contributor_type=TemporarilySlowContributor)
    assert turn_counts[:3] == [0, 0, 0]
    assert headlines[2].startswith("Too slow")
    assert (turn.turn_id, turn.version) == (1, 1)
