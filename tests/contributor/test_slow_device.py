"""An empty pipeline admits any latency, so the device itself must decline a hopeless turn."""

import dataclasses

from mirelay.cli.activities import ContributorActivity
from mirelay.contributor.pacing import Pacer, TurnBudget
from tests.contributor.scripted import ScriptedContributor


async def test_device_that_cannot_meet_the_deadline_waits_until_it_can(network):
    state, turn_counts, headlines = await network.create_account(), [], []

    class TemporarilySlowContributor(ScriptedContributor):
        async def measure_practice_budget(self):
            await super().measure_practice_budget()
            turn_counts.append(len((await network.get_account(state)).turn_ids))
            headlines.append(ContributorActivity(self).get_activity().headline)
            if len(turn_counts) <= 2:
                self.practice_budget = dataclasses.replace(self.practice_budget, startup_ms=10**7)

    (turn,) = await network.contribute(state, contributor_type=TemporarilySlowContributor)
    assert turn_counts[:3] == [0, 0, 0]
    assert headlines[2].startswith("Too slow")
    assert (turn.turn_id, turn.version) == (1, 1)


def test_late_holder_sends_no_more_bytes_than_meet_the_deadline():
    budget = TurnBudget(interval_ms=4000, byte_count=2000, uplink_bytes_per_s=1000)
    assert Pacer(budget).compute_byte_share(-3400, 4000) * budget.upload_ms < 600
