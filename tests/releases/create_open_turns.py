"""Stores killed replicas with a turn in every state, for `test_turn_states.py`.

python -m tests.releases.create_open_turns tests/releases/archives/open-turns/NAME.tar.xz
"""

import asyncio
import base64
import json
import sys
import tarfile
import tempfile
from pathlib import Path

from mirelay.operator.payments.payout_files import encode_payments
from mirelay.operator.payments.payouts import export_payouts
from mirelay.operator.recovery.backup import create_backup
from mirelay.protocol import commands
from mirelay.protocol.commands import GateDecision
from mirelay.protocol.config_files import load_config
from mirelay.protocol.network import Role
from mirelay.protocol.node_config import ReplicaConfig
from mirelay.protocol.subjects import compute_subject_hash
from tests.support.findings import FULL_SCORE, HARM
from tests.support.networks import WRITE_COUNTER_FILE, connect_network, run_replicas

_REPLICA_COUNT = 3
_PARAMETERS = {"pipeline_depth": 4, "turn_duration_ms": 8000}  # The delay of the deferred turn.
_OPEN_WINDOW_MS = 30_000  # Outlasts this script, and is short enough for a test to wait for.
_STORED_NAMES = ("network", "ledger.jsonl", "payouts-1.csv", "expected.json", "backup")


class _HistoryBuilder:
    """Each account and its last turn are named after that turn's final state."""

    def __init__(self, network):
        self.network, self.validator = network, network.validator
        self.contributors, self.turn_ids = {}, {}

    async def add_account(self, name):
        if name not in self.contributors:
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

    async def audit_turn(self, name):
        """The signature is opaque to the ledger, and no real validator reads this network."""
        turn_id = await self.decide_turn(name)
        turn = (await self.validator._wait_for_job(f"audit-{turn_id}")).turn
        signature = base64.b64encode(name.encode()).decode()
        await self.validator.send_request(
            commands.ReportAudit(
                turn_id, compute_subject_hash(turn), FULL_SCORE, 512, signature, 100
            )
        )
        return turn

    async def open_challenge(self, turn_id, evidence=""):
        request = commands.OpenChallenge(turn_id, 1000, evidence)
        await self.contributors["challenger"].send_request(request)

    async def add_payments(self):
        await self.network.wait_for_settlement((await self.audit_turn("paid")).turn_id)
        payee, path = self.contributors["paid"], self.network.directory / "payouts-1.csv"
        await payee.send_request(commands.WithdrawCredits(100, "in batch 1"))
        batch = await export_payouts(self.network.operator, 1)
        path.write_bytes(encode_payments(self.network.invite.network_id, batch.payments))
        await payee.send_request(commands.WithdrawCredits(50, "in no batch"))

    async def add_undone_turns(self):
        operator = self.network.operator
        undone, kept = await self.audit_turn("undone"), await self.audit_turn("kept")
        await operator.undo_version(undone.version, "An example of an undo.")
        await self.validator.report_undo(undone.turn_id, kept.version)
        await self.audit_turn("steered")
        await self.validator.report_steering(1, b"An example of a metric.")
        reverted = await self.audit_turn("reverted")
        await self.start_turn("voided")  # Its account gets its ticket back.
        await operator.revert_version(reverted.version, "An example of a revert.")
        await self.contributors["voided"].stop_polling()
        await self.network.wait_for_settlement(reverted.turn_id)

    async def add_unpaid_outcomes(self):
        await self.decide_turn("rejected", GateDecision.REJECT)
        await self.decide_turn("refused", GateDecision.REFUSE)
        await self.withdraw_turn("withdrawn")
        await self.open_challenge(await self.decide_turn("overturned"))
        await self.validator.report_challenge(1, is_upheld=True)

    async def add_open_turns(self):
        await self.audit_turn("audited")
        for name, evidence in (("challenge_supported", ""), ("challenged", "A trigger.")):
            await self.open_challenge((await self.audit_turn(name)).turn_id, evidence)
        job = await self.validator._wait_for_job("challenge-2")
        subject_hash = compute_subject_hash(job.turn, job.challenge)
        await self.validator.send_request(commands.ReportChallenge(2, subject_hash, True, HARM))
        await self.decide_turn("awaiting_audit")
        turn = await self.start_turn("submitted")
        await self.start_turn("training")
        for _ in range(2):
            await self.withdraw_turn("deferred")
        await self.contributors["submitted"].submit_turn(turn)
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
    with run_replicas(directory, _REPLICA_COUNT, _PARAMETERS) as cluster:
        async with connect_network(cluster, directory) as network:
            builder = _HistoryBuilder(network)
            await builder.add_account("challenger")
            await builder.add_payments()
            await builder.add_undone_turns()
            await network.operator.change_parameters({"window_ms": _OPEN_WINDOW_MS}, "Longer.")
            await builder.add_unpaid_outcomes()
            await builder.add_open_turns()
            await network.audit_ledger()
            expected = await builder.fetch_expected()
        for index in range(_REPLICA_COUNT):
            cluster.kill_node(Role.REPLICA, index)
        config = load_config(cluster.layout.get_config_path(Role.REPLICA, 0), ReplicaConfig)
    create_backup(config, directory / "backup")
    (directory / "expected.json").write_text(json.dumps(expected, indent=1))
    for pattern in (WRITE_COUNTER_FILE, "*.service", "*.log"):
        for path in directory.rglob(pattern):
            path.unlink()


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as root:
        asyncio.run(_store_network(Path(root)))
        with tarfile.open(sys.argv[1], "x:xz", preset=9) as archive:
            for name in _STORED_NAMES:
                archive.add(Path(root, name), arcname=name)
