"""`contribute` after a crash that may have lost the newest ledger index."""

import pytest

from mirelay.cli import sessions
from mirelay.client import confirmed_reads, network_client
from mirelay.client.errors import NetworkUnavailableError
from mirelay.contributor.requirements import Limits
from tests.contributor.scripted import CrashingContributor


async def verify_after_crash(state):
    """Return whether later commands still need a majority."""
    marker = state.checkpoint_file.create_marker()
    marker.create_file()
    with state.lock_device() as device:
        await sessions.Session(device, state.path, None, Limits()).verify_contribution(None)
    return marker.is_checkpoint_incomplete()


def hide_majority(monkeypatch):
    async def fail_status(client):
        raise NetworkUnavailableError("1 of 3 replicas answered.")

    monkeypatch.setattr(confirmed_reads, "_fetch_newest_status", fail_status)
    monkeypatch.setattr(network_client, "LEADER_CHANGE_TIMEOUT_S", 0)
    monkeypatch.setattr(sessions.Session._create_client, "__defaults__", (2,))


@pytest.mark.slow
async def test_start_without_a_turn_requires_a_majority(network, monkeypatch):
    state = await network.create_account()
    assert not await verify_after_crash(state)
    hide_majority(monkeypatch)
    with pytest.raises(NetworkUnavailableError, match="need a majority"):
        await verify_after_crash(state)


async def test_pending_turn_resumes_without_a_majority(network, monkeypatch):
    state = await network.create_account()

    with pytest.raises(InterruptedError):
        await network.contribute(state, contributor_type=CrashingContributor)
    hide_majority(monkeypatch)
    assert await verify_after_crash(state)
