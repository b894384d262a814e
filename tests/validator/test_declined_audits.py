"""F1709: a validator that cannot read an earlier delta leaves the audit to one that has read it."""

import pytest

from mirelay.operator.monitoring.health import fetch_network_health
from mirelay.protocol.config_files import load_config
from mirelay.protocol.network import Role
from mirelay.protocol.node_config import ValidatorConfig
from mirelay.validator.delta_recorder import DeltaRecorder
from mirelay.validator.process import run_validator
from tests.contributor.network import BALANCE, run_in_background, run_network
from tests.support.gates import script_gate
from tests.support.waiting import wait_until


@pytest.mark.slow
@pytest.mark.parametrize("incomplete_indexes", [{0}, {1}, {0, 1}], ids=str)
async def test_audit_goes_to_a_validator_with_all_deltas_if_one_exists(
    tmp_path, monkeypatch, incomplete_indexes
):
    read_version = DeltaRecorder._read_version

    async def skip_first_version(recorder, history, metric, version, *arguments):
        is_incomplete = int(recorder._path.parts[-3][-1]) in incomplete_indexes
        if is_incomplete and version == 1:
            return False
        return await read_version(recorder, history, metric, version, *arguments)

    monkeypatch.setattr(DeltaRecorder, "_read_version", skip_first_version)
    script_gate(monkeypatch)
    async with run_network(tmp_path, validator_count=2) as network:
        config = load_config(network._layout.get_config_path(Role.VALIDATOR, 1), ValidatorConfig)
        async with run_in_background(run_validator(config)):
            await wait_until(
                lambda: fetch_network_health(network.operator.invite),
                lambda health: all(item.is_online for item in health.scheduler.validators),
            )
            account = await network.create_account(balance=4 * BALANCE)
            await network.contribute(account, turn_count=3)
            turns = [await network.wait_for_turn(turn_id) for turn_id in (2, 3)]
    expected_indexes = {0, 1} - incomplete_indexes or {0, 1}
    assert {turn.audit.validator_index for turn in turns} <= expected_indexes
