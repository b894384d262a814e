"""`mirelay status` says what to expect."""

import itertools

import pytest
from msgspec.structs import replace

from mirelay.cli.contributor_text import format_status
from mirelay.contributor.account import fetch_account_status
from mirelay.contributor.pay_forecast import CollectionSize, PayForecast, forecast_pay
from mirelay.protocol.commands import JoinQueue
from mirelay.protocol.overview import WaitEstimate
from mirelay.protocol.pages import PaySummary, QueuePosition, TurnReward
from mirelay.protocol.pay import PayOutlook
from tests.contributor.network import EXAMPLES_PER_TURN, run_network


@pytest.mark.slow
async def test_status_shows_the_position_the_wait_and_the_pay(tmp_path):
    async with run_network(tmp_path, has_validator=False) as network:
        state = await network.create_account()
        assert "Wait:" not in format_status(await fetch_account_status(state))
        async with state.create_client() as client:
            await client.submit_request(state.load_key(), JoinQueue())
        status = await fetch_account_status(state)
    assert "position 1; no turn starts while offline" in format_status(status)
    status = replace(
        status,
        position=QueuePosition(1199, is_online=True),
        wait=WaitEstimate(7200, 10_800),
        pay=PaySummary(64, 0, 0, 0, 0),
        pay_outlook=PayOutlook(True, 1024, 8192),
    )
    text = " ".join(format_status(status).split())
    assert "position 1,200; probably 2 h to 3 h" in text
    assert "last 64 turns, 0 were paid" in text and "so no turn starts" in text
    status = replace(status, pay_outlook=PayOutlook(False, 1024, 0, price=7))
    assert "real examples earn about 7 credits" in " ".join(format_status(status).split())


def test_forecast_follows_turns_of_a_similar_size():
    rewards = [TurnReward(100, 10), TurnReward(400, 60)] * 30
    assert forecast_pay(rewards, CollectionSize(121), 100) == PayForecast(121, 1, 11, 11, 11)
    assert forecast_pay(rewards, CollectionSize(3000), 100) == PayForecast(400, 7, 60, 60, 60)
    assert forecast_pay(rewards, CollectionSize(3000, 3000), 100).high_reward == 100
    assert forecast_pay(rewards, CollectionSize(0), 100) is None
    assert forecast_pay(rewards[:4], CollectionSize(121), 100) is None


@pytest.mark.parametrize(
    ("false_count", "false_turn_count"),
    [
        *itertools.product([1, 10**6], [2, 8]),
        (3000, 2),
        pytest.param(
            3000,
            8,
            marks=pytest.mark.xfail(
                strict=True,
                raises=AssertionError,
                reason="F1847: over a tenth of the sizes are false and plausible",
            ),
        ),
    ],
)
def test_false_example_counts_do_not_change_the_forecast(false_count, false_turn_count):
    rewards, size = [TurnReward(400, 20)] * 18, CollectionSize(3000)
    false_rewards = [TurnReward(false_count, 20)] * false_turn_count
    assert forecast_pay(false_rewards + rewards, size, 100) == forecast_pay(rewards, size, 100)


@pytest.mark.slow
async def test_large_collection_is_spread_over_turns_that_predict_the_next_reward(tmp_path):
    async with run_network(tmp_path) as network:
        state = await network.create_account(balance=4000)
        await network.contribute(state, network.create_options(turn_count=8), turn_count=5)
        turns = [await network.wait_for_turn(turn_id) for turn_id in range(5, 0, -1)]
        status = await fetch_account_status(state)
        (state.path / "collection-size.json").write_text("{")
        assert (await fetch_account_status(state)).pay_forecast is None
    count = round(EXAMPLES_PER_TURN, -3)
    assert status.pay.recent_rewards == tuple(TurnReward(count, turn.reward or 0) for turn in turns)
    assert f"with {count:,} of your examples" in " ".join(format_status(status).split())
