"""Huge durations, and reverts in a closed network."""

import pytest
from msgspec.structs import replace

from mirelay.ledger.decisions import decide_command
from mirelay.ledger.verification import verify_ledger
from mirelay.operator.configuration.parameter_rules import check_parameter_rules
from mirelay.protocol import commands
from mirelay.protocol.config_files import ConfigError
from mirelay.protocol.errors import RequestError
from mirelay.protocol.types import MAX_INTEGER
from tests.ledger.driver import OPERATOR, LedgerDriver


@pytest.mark.parametrize("name", ["turn_timeout_ms", "window_ms", "gate_timeout_ms", "lease_ms"])
def test_huge_duration_is_refused(driver, name):
    with pytest.raises(ConfigError, match=f"Deadlines overflow: {name}="):
        check_parameter_rules(replace(driver.state.parameters, **{name: MAX_INTEGER}))


@pytest.mark.parametrize("name", ["turn_timeout_ms", "window_ms"])
def test_ledger_that_recorded_a_huge_duration_verifies(driver, name):
    driver.advance_time(1000)
    driver.change_parameters(**{name: MAX_INTEGER})
    driver.complete_turn()
    assert verify_ledger(driver.export_lines()).version == 1


def close_network():
    driver = LedgerDriver.create_funded()
    driver.complete_turn()
    driver.send(OPERATOR, commands.CloseNetwork("Done"))
    return driver


def test_closed_network_refuses_a_revert():
    driver = close_network()
    with pytest.raises(RequestError, match="versions are final"):
        decide_command(driver.state, driver.sign(OPERATOR, commands.RevertVersion(1, "Late")))
