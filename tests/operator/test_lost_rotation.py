"""A restore has lost a rotation, and the operator has deleted the earlier secret dataset."""

import shutil

import pytest

from mirelay.operator.monitoring.health import fetch_network_health
from mirelay.operator.secret_data.rotation import rotate_secret_data
from mirelay.protocol.config_files import ConfigError
from mirelay.tasks.registry import load_task
from mirelay.tasks.synthetic.image_options import TINY_TASK_OPTIONS
from mirelay.validator.process import run_validator
from mirelay.validator.secret_data import get_rotated_path
from tests.contributor.network import run_network, write_dataset
from tests.support.waiting import wait_until


async def fetch_validator_status(network):
    return (await fetch_network_health(network.operator.invite)).scheduler.validators[0]


@pytest.mark.slow
async def test_validator_waits_for_the_repeated_rotation(tmp_path):
    path = write_dataset(tmp_path / "new.json", 99, 16_384)
    dataset = load_task("synthetic-images", TINY_TASK_OPTIONS).load_dataset(path)
    async with run_network(tmp_path, has_validator=False) as network:
        configured_path = network.validator_config.secret_data
        shutil.copy(path, get_rotated_path(configured_path, dataset.compute_fingerprint()))
        configured_path.unlink()
        async with network.run_validator() as task:
            await wait_until(lambda: fetch_validator_status(network), lambda item: item.problem)
            await rotate_secret_data(tmp_path / "network", path)
            status = await wait_until(
                lambda: fetch_validator_status(network), lambda item: item.is_online or task.done()
            )
        assert (status.is_online, status.problem) == (True, None)


async def test_status_drops_a_report_about_the_previous_dataset(tmp_path):
    async with run_network(tmp_path, has_validator=False) as network:
        network.validator_config.secret_data.unlink()
        with pytest.raises(ConfigError):
            await run_validator(network.validator_config)
        assert "the ledger commits to" in (await fetch_validator_status(network)).problem
        await network.operator.rotate_secret("1" * 64)
        assert (await fetch_validator_status(network)).problem is None
