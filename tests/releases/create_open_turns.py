"""Stores replicas that were killed in the middle of turns, for `test_open_turns.py`.

python -m tests.releases.create_open_turns tests/releases/archives/open-turns/NAME.tar.xz
"""

import asyncio
import sys
import tarfile
import tempfile
from pathlib import Path

import msgspec

from mirelay.protocol.commands import CommitResult
from mirelay.protocol.network import Role
from tests.support.networks import WRITE_COUNTER_FILE, connect_network, run_replicas

_PARAMETERS = {
    "standby_policy": "always",
    "turn_duration_ms": 1000,
    "turn_timeout_ms": 120_000,
    "lease_ms": 60_000,
    "gate_timeout_ms": 120_000,
    "window_ms": 300,
}


async def _start_pair(network):
    """Return a holder who has submitted, and a standby who has committed."""
    holder, standby = await network.add_contributor(), await network.add_contributor()
    holder_turn, standby_turn = await holder.start_turn(), await standby.start_turn()
    await asyncio.sleep(1)  # The standby earns her fee.
    _, weights_hash = await standby.encode_delta(standby_turn)
    await standby.send_request(CommitResult(standby_turn.turn_id, weights_hash))
    await holder.submit_turn(holder_turn)
    return [holder, standby]


async def _store_network(directory):
    """Turn 1 awaits its audit, 2 left an owed fee, 3 awaits the gate and 4 is its standby."""
    with run_replicas(directory, 3, _PARAMETERS) as cluster:
        async with connect_network(cluster, directory) as network:
            contributors = await _start_pair(network)
            await network.validator.report_gate(1)
            assert (await network.wait_for_settlement(2)).owed_fee  # Unless a spot check is drawn.
            await contributors[1].go_offline()
            contributors += await _start_pair(network)
            await network.audit_ledger()
            client = network.client
            expected = {
                "seeds": [item.key.seed.hex() for item in contributors],
                "accounts": [await client.get_account(item.account_id) for item in contributors],
                "turns": [await client.get_turn(turn_id) for turn_id in range(1, 5)],
            }
        for index in range(3):
            cluster.kill_node(Role.REPLICA, index)
    (directory / "expected.json").write_bytes(msgspec.json.encode(expected))
    for pattern in (WRITE_COUNTER_FILE, "*.service", "*.log"):
        for path in directory.rglob(pattern):
            path.unlink()


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as root:
        asyncio.run(_store_network(Path(root)))
        with tarfile.open(sys.argv[1], "x:xz", preset=9) as archive:
            for name in ("network", "ledger.jsonl", "expected.json"):
                archive.add(Path(root, name), arcname=name)
