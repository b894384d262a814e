"""A stored network runs under its own rules, until its operator activates this release's."""

from contextlib import suppress

import pytest

from mirelay.client.exports import export_ledger
from mirelay.contributor.state import StateDirectory
from mirelay.ledger.verification import verify_ledger
from mirelay.protocol.errors import RequestError
from mirelay.protocol.rules_versions import MAX_RULES_VERSION
from tests.releases.create_archive import ACCOUNT_NAMES
from tests.releases.test_stored_data import (
    ARCHIVE_PATHS,
    extract_archive,
    load_lines,
    start_stored_network,
)
from tests.support.waiting import wait_until


@pytest.mark.parametrize("path", ARCHIVE_PATHS[:3], ids=lambda path: path.name)
async def test_turns_use_rules_version_2_until_the_activation(path, tmp_path):
    directory = extract_archive(path, tmp_path / "stored")
    async with start_stored_network(directory) as network, network.run_validator():

        async def run_turn(index):
            account = StateDirectory(directory / ACCOUNT_NAMES[index])
            options = network.create_options(turn_count=32, seed=5 + index)
            (turn,) = await network.contribute(account, options)
            return turn

        async def activate_rules():
            with suppress(RequestError):  # Until every process has reported its version.
                return await network.operator.activate_rules()

        old_turn = await run_turn(0)
        await wait_until(activate_rules, bool)
        new_turn = await run_turn(1)
        await wait_until(network.client.get_head, lambda head: head.version == new_turn.version)
        await export_ledger(network.client, tmp_path / "ledger.jsonl")
    assert (old_turn.rules_version, new_turn.rules_version) == (2, MAX_RULES_VERSION)
    summary = verify_ledger(load_lines(tmp_path / "ledger.jsonl"))
    assert (summary.rules_version, summary.version) == (MAX_RULES_VERSION, old_turn.version + 1)
