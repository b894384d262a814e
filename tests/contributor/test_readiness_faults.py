"""Faults between a call and its turn cost no credits."""

import pytest

from mirelay.client.errors import NetworkUnavailableError
from mirelay.client.network_client import NetworkClient
from tests.contributor.network import BALANCE
from tests.contributor.scripted import ScriptedContributor


@pytest.mark.slow
async def test_turn_after_a_failed_probe_sends_a_full_segment(network, monkeypatch):
    byte_shares = []

    async def fail_probe(self, replica_id, data):
        raise NetworkUnavailableError("The probe timed out.")

    class RecordingContributor(ScriptedContributor):
        async def encode_result(self, turn, byte_share):
            byte_shares.append(byte_share)
            return await super().encode_result(turn, byte_share)

    monkeypatch.setattr(NetworkClient, "send_upload_probe", fail_probe)
    (turn,) = await network.contribute(await network.create_account(), None, RecordingContributor)
    assert (byte_shares, turn.version) == ([1], 1)


async def test_turn_is_withdrawn_after_a_local_error(network):
    state, check_count = await network.create_account(), 0

    class FailingContributor(ScriptedContributor):
        async def check_result(self, turn, result):
            nonlocal check_count
            check_count += 1
            raise OSError("No space left on device")

    with pytest.raises(OSError, match="No space left"):
        await network.contribute(state, contributor_type=FailingContributor)
    assert check_count == 1
    assert (await network.wait_for_turn(1)).settlement.reason_code == "withdrawn"
    assert (await network.get_account(state)).balance == BALANCE
