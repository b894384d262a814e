"""Stores replicas that were killed in the middle of turns, for `test_open_turns.py`.

python -m tests.releases.create_open_turns tests/releases/archives/open-turns/NAME.tar.xz
"""

import asyncio
import sys
import tarfile
import tempfile
from pathlib import Path

import msgspec

from mirelay.protocol.network import Role
from tests.support.networks import WRITE_COUNTER_FILE, connect_network, run_replicas

_PARAMETERS = {
    "pipeline_depth": 4,
    "turn_duration_ms": 1000,
    "turn_timeout_ms": 120_000,
    "lease_ms": 60_000,
    "gate_timeout_ms": 120_000,
    "window_ms": 300,
}


async def _store_network(directory):
    """Turn 1 awaits its audit, 2 awaits the gate, and 3 and 4 are successors."""
    with run_replicas(directory, 3, _PARAMETERS) as cluster:
        async with connect_network(cluster, directory) as network:
            contributors = [await network.add_contributor() for _ in range(4)]
            for contributor in contributors:
                await contributor.start_turn()
            await contributors[0].submit_turn(await network.client.get_turn(1))
            await network.validator.report_gate(1)
            await contributors[1].submit_turn(await network.client.get_turn(2))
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
