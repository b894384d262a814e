"""A validator's problem is public, so it has no path and no exception text (F1712)."""

import msgspec
import pytest

from mirelay.operator.monitoring.health import fetch_network_health
from mirelay.protocol.config_files import ConfigError
from mirelay.validator.process import run_validator
from mirelay.validator.worker import PausableRunner
from tests.contributor.network import run_in_background, run_network
from tests.support.validator.failures import wait_for_validator


async def test_invalid_secret_data_is_reported_without_its_path(tmp_path):
    async with run_network(tmp_path, has_validator=False) as network:
        (path := tmp_path / "patients.json").write_text("{")
        config = msgspec.structs.replace(network.validator_config, secret_data=path)
        with pytest.raises(ConfigError, match="patients"):
            await run_validator(config)
        (validator,) = (await fetch_network_health(network.operator.invite)).scheduler.validators
        assert "the ledger commits to" in validator.problem and "patients" not in validator.problem


@pytest.mark.slow
async def test_failed_self_test_is_reported_without_its_text(tmp_path, monkeypatch):
    def raise_secret_cell(*arguments, **keywords):
        raise ValueError("could not convert 'Jane Doe'")

    async with (
        run_network(tmp_path, has_validator=False) as network,
        network.run_validator() as process,
    ):
        state = await network.create_account()
        await wait_for_validator(network, process, lambda item: item.is_online)
        monkeypatch.setattr(PausableRunner, "map_batches", raise_secret_cell)
        async with run_in_background(network.contribute(state)) as contribution:
            try:
                status = await wait_for_validator(
                    network, process, lambda item: item.problem and not item.is_online
                )
            finally:
                monkeypatch.undo()
            await contribution
        assert "ValueError" in status.problem and "Jane" not in status.problem
