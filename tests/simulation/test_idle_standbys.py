"""Spot checks of honest and idle standbys, against a real replica and validator."""

import asyncio
import contextlib
import threading

import pytest
from mirelay.contributor.loop import Contributor
from mirelay.scheduling.standbys import StandbyPlanner
from mirelay.simulation.protocol_cheaters.standbys import CopyingStandby, IdleStandby

from mirelay.contributor.work import train_weights
from mirelay.protocol.records import Outcome, TurnRole
from mirelay.validator import process
from tests.contributor.network import TIMEOUT_S, open_device, run_in_background, run_network
from tests.support.waiting import wait_until


@contextlib.asynccontextmanager
async def run_contributor(network, contributor_type, seed, **options):
    state = await network.create_account(f"account-{seed}")
    async with open_device(state) as (client, device):
        contributor = contributor_type(client, device, network.create_options(seed=seed, **options))
        async with run_in_background(contributor.run(1)):
            await wait_until(lambda: asyncio.sleep(0, contributor.presence.turn_id), bool)
            yield


@pytest.mark.parametrize(
    ("standby_type", "expected"),
    [
        (Contributor, (Outcome.SUPERSEDED, "spot_checked", 0)),
        (IdleStandby, (Outcome.ABANDONED, "withdrawn", 200)),
        (CopyingStandby, (Outcome.REJECTED, "copied_sibling", 400)),
    ],
)
async def test_only_a_trained_result_passes_a_spot_check(
    tmp_path, monkeypatch, standby_type, expected
):
    monkeypatch.setattr(StandbyPlanner, "_draw_spot_check", lambda self, turn: True)
    # At full size, a spot check outlasts the delay after which a gate is sharded.
    monkeypatch.setattr(process, "_compute_shard_delay_s", lambda *arguments: 0)
    can_train = threading.Event()

    def train_later(inputs):
        can_train.wait(TIMEOUT_S)
        return train_weights(inputs)

    async with (
        run_network(tmp_path) as network,
        run_contributor(network, Contributor, 0, create_weights=train_later),
        run_contributor(network, standby_type, 1),
    ):
        if standby_type is Contributor:
            await network.wait_for_turn(2, lambda turn: turn.committed_hash)
        can_train.set()
        turn = await network.wait_for_turn(2)
    settlement = turn.settlement
    assert (turn.role, turn.version) == (TurnRole.SPOT_CHECK, None)
    # A leader that stalls on a loaded machine must void a missed spot check instead.
    if turn.is_disrupted and standby_type is IdleStandby:
        expected = (Outcome.VOIDED, "network_fault", 0)
    assert (settlement.outcome, settlement.reason_code, settlement.forfeited) == expected
