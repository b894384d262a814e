import wakepy

from mirelay.contributor import sleep_inhibition
from tests.contributor.network import run_in_background
from tests.contributor.scripted import wait_for_condition


async def test_sleep_is_inhibited_only_while_required(monkeypatch):
    monkeypatch.setenv("WAKEPY_FAKE_SUCCESS", "1")
    monkeypatch.setattr(sleep_inhibition, "CHECK_INTERVAL_S", 0.001)
    is_required = True
    async with run_in_background(sleep_inhibition.inhibit_sleep(lambda: is_required)):
        await wait_for_condition(lambda: wakepy.modecount() == 1)
        is_required = False
        await wait_for_condition(lambda: wakepy.modecount() == 0)
        is_required = True
        await wait_for_condition(lambda: wakepy.modecount() == 1)
    await wait_for_condition(lambda: wakepy.modecount() == 0)
