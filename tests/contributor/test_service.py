"""The background service, with a stand-in for `systemctl`."""

import datetime
import json
import plistlib
from xml.etree import ElementTree

import pytest

from mirelay.contributor.service.managers import LaunchdManager, TaskSchedulerManager
from mirelay.contributor.service.settings import load_settings, parse_hours
from tests.contributor.network import EXAMPLES_PER_TURN, write_dataset
from tests.support.contributor.service import Service
from tests.support.contributor.service import systemctl_path as systemctl_path


@pytest.mark.parametrize(
    ("text", "included_hours"),
    [("9-12", [9, 10, 11]), (" 22:30 - 02:00", [0, 1, 23]), ("23-24", [23]), ("0-24", range(24))],
)
def test_hours_may_span_midnight(text, included_hours):
    hours = parse_hours(text)
    actual_hours = [hour for hour in range(24) if hours.includes_time(datetime.time(hour))]
    assert actual_hours == list(included_hours)


@pytest.mark.parametrize("text", ["9", "9-25", "9:60-10", "10pm-7am"])
def test_invalid_hours_are_refused(text):
    with pytest.raises(ValueError, match="such as 22:00-07:00"):
        parse_hours(text)


def test_definitions_keep_a_path_as_text(tmp_path):
    path = tmp_path / "<a> & b"
    assert plistlib.loads(LaunchdManager(path).create_definition())["ProgramArguments"][-1] == str(
        path
    )
    task = ElementTree.fromstring(TaskSchedulerManager(path).create_definition())
    assert task.find(".//{*}Arguments").text.endswith(f'--directory "{path}"')


@pytest.fixture
async def service(network, systemctl_path):
    return Service(await network.create_account())


@pytest.mark.slow
async def test_service_announces_its_pay_and_continues_with_new_data(network, service):
    data_path = network.create_options(turn_count=1).data_path
    await service.run_command("install", data_path, "--allow-battery", "--threads", 1)
    async with service.start_process() as process:
        assert await process.wait() == 0
    turn = await network.wait_for_turn(1)
    assert turn.version == 1

    async with service.start_process() as process:
        await service.wait_for_log(f"Turn 1 earned {turn.settlement.reward} credits")
        status = json.loads(await service.run_command("status", "--json"))
        assert "0 unused examples" in status["problem"]
        write_dataset(data_path, 99, EXAMPLES_PER_TURN)
        assert await process.wait() == 0
    async with service.start_process() as process:
        assert await process.wait() == 0
    assert (await network.get_account(service.state)).turn_ids == (1, 2)
    log = await service.run_command("logs", "--line-count", 1000)
    assert (log.count("Turn 1 earned"), log.count("waiting for you")) == (1, 1)


@pytest.mark.slow
async def test_service_takes_no_turn_outside_its_hours(network, service):
    hour = datetime.datetime.now().hour
    hours = f"{(hour + 3) % 24}-{(hour + 4) % 24}"
    data_path = network.create_options().data_path
    await service.run_command("install", data_path, "--allow-battery", "--hours", hours)
    async with service.start_process():
        await service.wait_for_log("outside your hours")
    assert (await network.get_account(service.state)).turn_ids == ()


@pytest.mark.slow
async def test_failed_installation_changes_nothing(network, service, systemctl_path, tmp_path):
    data_path = network.create_options().data_path
    await service.run_command("install", data_path)
    small_path = write_dataset(tmp_path / "small.json", 1, 10)
    assert "a turn needs" in await service.run_command("install", small_path, exit_code=1)
    assert load_settings(service.state).data_path == bytes(data_path)
    [unit_path] = (tmp_path / "config/systemd/user").iterdir()

    await service.run_command("uninstall")
    assert "has no service" in await service.run_command("status", exit_code=1)
    systemctl_path.write_text("#!/bin/sh\necho No bus >&2; exit 1\n")
    assert "No bus" in await service.run_command("install", data_path, exit_code=1)
    assert not unit_path.exists()
