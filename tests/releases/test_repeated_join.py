"""`join` stays repeatable with a voucher that the account redeemed under format 1."""

import json

import msgspec
import pytest

from mirelay.contributor.account import fetch_statement, join_network
from mirelay.contributor.state import StateDirectory
from mirelay.protocol.errors import RequestError
from mirelay.protocol.signing import SignedMessage
from mirelay.protocol.vouchers import VoucherToken
from tests.releases.create_archive import ACCOUNT_NAMES
from tests.support.releases.stored_data import (
    ARCHIVE_PATHS,
    extract_archive,
    load_lines,
    start_stored_network,
)


@pytest.mark.slow
async def test_only_the_owner_repeats_a_redemption_of_format_1(tmp_path):
    directory = extract_archive(ARCHIVE_PATHS[0], tmp_path)
    owner, other = (StateDirectory(directory / name) for name in ACCOUNT_NAMES[:2])
    redemption = next(
        json.loads(command["payload"])
        for line in load_lines(directory / "ledger.jsonl")
        for command in json.loads(line)["commands"]
        if command.get("signer") == owner.load_key().public_key
    )
    voucher = VoucherToken(msgspec.convert(redemption["voucher"], SignedMessage), None)
    async with start_stored_network(directory) as network:
        expected_balance = (await fetch_statement(owner)).balance
        await join_network(owner, network.operator.invite, voucher)
        assert (await fetch_statement(owner)).balance == expected_balance
        with pytest.raises(RequestError, match="already redeemed"):
            await join_network(other, network.operator.invite, voucher)
