"""Stores killed replicas with a turn in every state, for `test_turn_states.py`.

python -m tests.releases.create_open_turns tests/releases/archives/open-turns/NAME.tar.xz

A network has one holder, so the archive has a network for each of the holder's two states.
"""

import asyncio
import json
import sys
import tarfile
import tempfile
from pathlib import Path

from mirelay.operator.payout_files import encode_payments
from mirelay.operator.payouts import export_payouts
from mirelay.protocol import commands
from mirelay.protocol.commands import GateDecision
from mirelay.protocol.config_files import load_config
from mirelay.protocol.network import Role
from mirelay.protocol.node_config import ReplicaConfig
from mirelay.protocol.subjects import compute_subject_hash
from mirelay.storage.keys import load_key
from tests.support.findings import HARM
from tests.support.networks import WRITE_COUNTER_FILE, connect_network, run_replicas

_REPLICA_COUNT = 3
_PARAMETERS = {"pipeline_depth": 4}
_OPEN_WINDOW_MS = 20_000  # Outlasts this script, and is short enough for a test to wait for.
_STORED_NAMES = ("network", "ledger.jsonl", "payouts-1.csv", "expected.json")


class _HistoryBuilder:
    """Each account has at most one turn, and both are named after their final state."""

    def __init__(self, network):
        self.network, self.validator = network, network.validator
        self.contributors, self.turn_ids = {}, {}

    async def add_account(self, name):
        self.contributors[name] = await self.network.add_contributor()
        return self.contributors[name]

    async def start_turn(self, name):
        turn = await (await self.add_account(name)).start_turn()
        self.turn_ids[name] = turn.turn_id
        return turn

    async def decide_turn(self, name, decision=GateDecision.ACCEPT):
        turn = await self.start_turn(name)
        await self.contributors[name].submit_turn(turn)
        await self.validator.report_gate(turn.turn_id, decision)
        await self.contributors[name].stop_polling()
        return turn.turn_id

    async def withdraw_turn(self, name):
        turn = await self.start_turn(name)
        await self.contributors[name].send_request(commands.WithdrawTurn(turn.turn_id))
        await self.contributors[name].stop_polling()
        return turn

    async def open_challenge(self, turn_id):
        await self.contributors["challenger"].send_request(commands.OpenChallenge(turn_id, 1000))

    async def add_payments(self):
        turn_id = await self.decide_turn("paid")
        await self.validator.report_audit(turn_id)
        await self.network.wait_for_settlement(turn_id)
        payee, path = self.contributors["paid"], self.network.directory / "payouts-1.csv"
        await payee.send_request(commands.WithdrawCredits(100, "in batch 1"))
        batch = await export_payouts(self.network.operator, 1)
        path.write_bytes(encode_payments(self.network.invite.network_id, batch.payments))
        await payee.send_request(commands.WithdrawCredits(50, "in no batch"))

    async def add_unpaid_outcomes(self):
        await self.decide_turn("rejected", GateDecision.REJECT)
        turn_id = await self.decide_turn("refusal_fee_paid", GateDecision.REFUSE)
        await self.validator.report_confirmation(turn_id, None)
        await self.withdraw_turn("withdrawal_fee_paid")

        turn = await self.withdraw_turn("fee_refunded")
        config_path = self.network.cluster.layout.get_config_path(Role.REPLICA, 0)
        await self.network.client.submit_request(
            load_key(load_config(config_path, ReplicaConfig).signing_key_file),
            commands.RefundFee(turn.account_id, turn.assigned_ms, turn.assigned_ms, turn.turn_id),
        )

        await self.open_challenge(await self.decide_turn("overturned"))
        await self.start_turn("voided")  # Its account receives a priority ticket.
        await self.validator.report_challenge(1, is_upheld=True)

    async def add_open_turns(self, holder_name):
        await self.validator.report_audit(await self.decide_turn("audited"))
        for name in ("challenge_supported", "challenged"):
            await self.validator.report_audit(turn_id := await self.decide_turn(name))
            await self.open_challenge(turn_id)
        job = await self.validator._wait_for_job("challenge-2")
        subject_hash = compute_subject_hash(job.turn, job.challenge)
        await self.validator.send_request(commands.ReportChallenge(2, subject_hash, True, HARM))
        await self.decide_turn("awaiting_audit")
        await self.decide_turn("refused", GateDecision.REFUSE)
        turn = await self.start_turn(holder_name)
        await self.start_turn("successor")
        if holder_name == "holder_submitted":
            await self.contributors[holder_name].submit_turn(turn)
        for name in ("first_ticket", "second_ticket"):
            await (await self.add_account(name)).send_request(commands.JoinQueue())

    async def fetch_expected(self):
        """Return the names, and the API's unparsed response for each path."""
        contributors = self.contributors.items()
        account_ids = {name: item.account_id for name, item in contributors}
        paths = ["/v1/head", "/v1/status"]
        paths += [f"/v1/{name}?start=0" for name in ("versions", "withdrawals")]
        paths += [f"/v1/turns/{turn_id}" for turn_id in self.turn_ids.values()]
        for account_id in account_ids.values():
            paths += [f"/v1/accounts/{account_id}", f"/v1/accounts/{account_id}/statement"]
        responses = {path: await self.network.fetch_raw(0, path) for path in paths}
        assert all(response.status == 200 for response in responses.values()), responses
        return {
            "turn_ids": self.turn_ids,
            "account_ids": account_ids,
            "seeds": {name: item.key.seed.hex() for name, item in contributors},
            "responses": {path: json.loads(item.body) for path, item in responses.items()},
        }


async def _store_network(directory):
    directory.mkdir()
    with run_replicas(directory, _REPLICA_COUNT, _PARAMETERS) as cluster:
        async with connect_network(cluster, directory) as network:
            builder = _HistoryBuilder(network)
            await builder.add_account("challenger")
            await builder.add_payments()
            await network.operator.change_parameters({"window_ms": _OPEN_WINDOW_MS}, "Longer.")
            await builder.add_unpaid_outcomes()
            await builder.add_open_turns(directory.name)
            await network.audit_ledger()
            expected = await builder.fetch_expected()
        for index in range(_REPLICA_COUNT):
            cluster.kill_node(Role.REPLICA, index)
    (directory / "expected.json").write_text(json.dumps(expected, indent=1))
    for pattern in (WRITE_COUNTER_FILE, "*.service", "*.log"):
        for path in directory.rglob(pattern):
            path.unlink()


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as root:
        directories = [Path(root, name) for name in ("holder_training", "holder_submitted")]
        for directory in directories:
            asyncio.run(_store_network(directory))
        with tarfile.open(sys.argv[1], "x:xz", preset=9) as archive:
            for path in (directory / name for directory in directories for name in _STORED_NAMES):
                archive.add(path, arcname=path.relative_to(root))
