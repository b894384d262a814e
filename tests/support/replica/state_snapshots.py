import asyncio
from contextlib import suppress

import rocksdict

from mirelay.protocol import commands
from mirelay.protocol.signing import SigningKey
from tests.support.waiting import wait_until


async def register_accounts(network):
    """Register enough accounts for a snapshot."""
    keys = [SigningKey.generate() for _ in range(150)]
    for start in range(0, len(keys), 50):
        await asyncio.gather(
            *(
                network.client.submit_request(
                    key, network.operator.issue_voucher(7).create_request(key.public_key)
                )
                for key in keys[start : start + 50]
            )
        )
    return keys


async def wait_for_snapshot(network, directory):
    async def find_root():
        await network.client.submit_request(network.operator.key, commands.FundPool(1))
        path, access_type = str(directory.state_snapshot_path), rocksdict.AccessType.read_only()
        with (
            suppress(Exception),  # The replica can replace a file while it is being opened.
            rocksdict.Rdict(path, rocksdict.Options(raw_mode=True), None, access_type) as database,
        ):
            return database.get(b"root")

    await wait_until(find_root)
