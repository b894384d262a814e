"""The downlink that `mirelay check` requires follows the chain's measured growth."""

import pytest

from mirelay.contributor.requirements import fetch_link_requirements
from tests.support.networks import connect_network, run_replicas

pytestmark = pytest.mark.slow


async def test_planned_rate_applies_until_eight_turns_are_accepted(tmp_path):
    with run_replicas(tmp_path, 1) as cluster:
        async with connect_network(cluster, tmp_path) as network:
            client, contributor = network.client, await network.add_contributor()
            turns = [await network.pay_turn(contributor) for _ in range(7)]
            requirements = await fetch_link_requirements(client)
            interval_s = (await client.get_parameters()).interval_ms / 1000
            assert requirements.chain_bytes_per_s == pytest.approx(
                requirements.turn_bytes / interval_s
            )

            turns.append(await network.pay_turn(contributor))
            before = await client.get_status()
            requirements = await fetch_link_requirements(client)
            after = await client.get_status()
    first, *later = (turn.submission for turn in turns)
    byte_count = sum(blob.size_bytes for item in later for blob in item.segments)
    measured_ms = round(1000 * byte_count / requirements.chain_bytes_per_s)
    assert before.time_ms <= first.time_ms + measured_ms <= after.time_ms
