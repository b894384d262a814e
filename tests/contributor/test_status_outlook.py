"""`mirelay status` says what to expect."""

from msgspec.structs import replace

from mirelay.cli.contributor_text import format_status
from mirelay.contributor.account import fetch_account_status
from mirelay.protocol.commands import JoinQueue
from mirelay.protocol.overview import WaitEstimate
from mirelay.protocol.pages import PaySummary, QueuePosition
from mirelay.protocol.pay import PayOutlook
from tests.contributor.network import run_network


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
    assert "last 64 turns, 0 were paid" in text and "Expect no reward" in text
