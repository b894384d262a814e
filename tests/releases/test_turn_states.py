"""Replicas of 0.3.0 and 0.5.0, killed with a turn in every state, open whole and upgrade."""

import asyncio
import json

import aiohttp
import msgspec
import pytest

from mirelay.client.synchronizer import WeightsSynchronizer
from mirelay.ledger.verification import verify_ledger
from mirelay.operator.configuration.layout import NetworkLayout
from mirelay.operator.payments.payouts import export_payouts
from mirelay.protocol import commands
from mirelay.protocol.errors import RequestError
from mirelay.protocol.network import Role
from mirelay.protocol.signing import Purpose, SigningKey
from mirelay.protocol.tls_contexts import create_client_context
from mirelay.replica.proposer import Proposer
from mirelay.replica.rules_support import RulesSupport
from tests.releases.create_archive import REPLICA_COUNT
from tests.support.actors import ScriptedValidator
from tests.support.commands import run_mirelay_process
from tests.support.releases.stored_data import (
    extract_archive,
    load_lines,
    start_stored_network,
)
from tests.support.releases.turn_states import (
    ARCHIVE_PATH,
    RULES_5_ARCHIVE_PATH,
    assert_preserved,
    check_continuation,
    wait_for_upgrade,
)
from tests.support.waiting import wait_until

pytestmark = pytest.mark.slow

POSITION_FIELDS = ("time_ms", "ledger_index", "ledger_hash")  # Of the head and the status.
OLD_MESSAGES = {
    "/v1/presence": (
        Purpose.PRESENCE,
        {"device_id": "a", "sequence": 1, "client_version": 2, "latency_ms": 0},
    ),
    "/v1/requests": (
        Purpose.REQUEST,
        {
            "type": "submit_turn",
            "turn_id": 13,
            "segments": [{"hash": "0" * 64, "size_bytes": 1}],
            "weights_hash": "0" * 64,
        },
    ),
}
PENDING_STATES = ("training", "submitted")
PAYABLE_NAMES = ("audited", "challenged", "challenge_supported", "awaiting_audit")


@pytest.fixture(params=["holder_training", "holder_submitted", "0.5.0"])
def directory(request, tmp_path):
    if request.param == "0.5.0":
        return extract_archive(RULES_5_ARCHIVE_PATH, tmp_path / "stored")
    return extract_archive(ARCHIVE_PATH, tmp_path / "stored") / request.param


@pytest.fixture
def expected(directory):
    return json.loads((directory / "expected.json").read_text())


@pytest.fixture
def old_follower_ids(monkeypatch):
    """Every leader sees its followers in this set as replicas of 0.3.0."""
    replica_ids, record_version = set(range(REPLICA_COUNT)), RulesSupport.record_version

    def record_old_version(support, role, index, version):
        is_old = role is Role.REPLICA and index in replica_ids - {support._leader_id}
        record_version(support, role, index, 3 if is_old else version)

    monkeypatch.setattr(RulesSupport, "record_version", record_old_version)
    return replica_ids


async def test_api_returns_what_the_release_returned(directory, expected, old_follower_ids):
    stored, lines = expected["responses"], load_lines(directory / "ledger.jsonl")
    assert verify_ledger(lines).ledger_hash == stored["/v1/head"]["ledger_hash"]
    for path in ("/v1/head", "/v1/status"):
        for name in POSITION_FIELDS:
            stored[path].pop(name, None)
    statement = stored[f"/v1/accounts/{expected['account_ids']['refused']}/statement"]
    statement["recent_receipts"][0] |= {"refunded": 400, "forfeited": 0}  # 0.3.0 announced a fee.
    stored.pop("/v1/payouts?start=0", None)  # This route was removed. Its batch counts as paid.
    async with start_stored_network(directory) as network:
        await network.client.get_head(min_index=len(lines))
        batch = await export_payouts(network.operator, 2, [directory / "payouts-1.csv"])
        assert [payment.amount for payment in batch.payments] == [50]
        for path, response in stored.items():
            assert_preserved(response, await network.client._read_json(path, object), path)
        synchronizer = WeightsSynchronizer(network.client, directory / "cache")
        for version in stored["/v1/versions?start=0"]:
            weights = await synchronizer.get_weights(version["version"])
            assert weights.compute_hash() == version["weights_hash"]


async def test_time_and_requests_stop_until_a_majority_is_upgraded(
    directory, expected, old_follower_ids, monkeypatch
):
    advance, calls = Proposer.propose_entries, []

    def record_advance(proposer, now_ms, **options):
        calls.append((proposer, now_ms))
        return advance(proposer, now_ms, **options)

    async def get_term_duration_ms():
        times_ms = [now_ms for proposer, now_ms in calls if proposer is calls[-1][0]]
        return times_ms[-1] - times_ms[0] if times_ms else 0

    monkeypatch.setattr(Proposer, "propose_entries", record_advance)
    time_ms = expected["responses"]["/v1/head"]["time_ms"]
    rules_version = expected["responses"]["/v1/status"]["rules_version"]
    async with start_stored_network(directory) as network:
        # Longer than the interval between the entries that record time.
        await wait_until(get_term_duration_ms, lambda duration_ms: duration_ms > 3000)
        proposer, operator = calls[-1][0], network.operator
        status = await network.client.get_status()
        assert (status.rules_version, status.time_ms) == (rules_version, time_ms)
        assert proposer._clock.time_ms == time_ms
        network_id = operator.invite.network_id
        request = operator.key.sign(network_id, Purpose.REQUEST, commands.FundPool(1))
        with pytest.raises(RequestError, match="once a majority of the replicas runs this release"):
            proposer.enqueue_request(request)

        old_follower_ids.remove((proposer._node.replica_id + 1) % REPLICA_COUNT)
        await wait_for_upgrade(network.client)
        turn_ids = expected["turn_ids"]
        turn = await network.client.get_turn(turn_ids.get("successor") or turn_ids["training"])
        assert turn.settlement.time_ms == time_ms
        await wait_until(network.client.get_status, lambda item: item.time_ms > time_ms)


@pytest.mark.parametrize("path", OLD_MESSAGES)
async def test_old_client_is_refused_finally_only_after_the_upgrade(
    tmp_path, old_follower_ids, path
):
    """Until then, a leader of 0.3.0 would charge a member that exits."""
    directory = extract_archive(ARCHIVE_PATH, tmp_path) / "holder_training"
    async with start_stored_network(directory) as network, aiohttp.ClientSession() as session:
        invite = network.operator.invite
        message = SigningKey.generate().sign(invite.network_id, *OLD_MESSAGES[path])
        options = {
            "data": msgspec.json.encode(message),
            "ssl": create_client_context(invite.ca_pem),
        }

        async def send_message():
            async with session.post(invite.urls[0] + path, **options) as response:
                return await response.json()

        await network.client.get_status()
        error = await wait_until(send_message, lambda item: "is recovering" not in item["message"])
        assert error["code"] == "replica_recovering"
        old_follower_ids.clear()
        error = await wait_until(send_message, lambda item: item["code"] == "malformed_request")
        assert "Upgrade Mirelay" in error["message"]


async def check_upgraded_state(client, expected):
    stored, turn_ids = expected["responses"], expected["turn_ids"]
    status, stored_status = await wait_for_upgrade(client), stored["/v1/status"]
    assert status.parameters.min_client_version == 5  # Old clients' `join` and `check` read it.
    assert status.open_challenge_count == stored_status["open_challenge_count"] == 2
    assert status.books.forfeited_pool == stored_status["books"]["forfeited_pool"]
    closures = dict.fromkeys(PENDING_STATES, ("voided", "rules_upgraded"))
    closures["refused"] = "abandoned", "refused"
    tickets = {}
    for turn_id in turn_ids.values():
        stored_turn = stored[path := f"/v1/turns/{turn_id}"]
        if closure := closures.get(stored_turn["state"]):
            item = (await client.get_turn(turn_id)).settlement
            assert (item.outcome, item.reason_code, item.refunded) == (*closure, 400)
        else:
            assert_preserved(stored_turn, await client._read_json(path, object), path)
        if stored_turn["state"] in PENDING_STATES:
            tickets[stored_turn["account_id"]] = {"number": stored_turn["ticket_number"]}
    assert tickets
    for account_id in expected["account_ids"].values():
        path = f"/v1/accounts/{account_id}"
        expected_ticket = tickets.get(account_id, stored[path]["ticket"])
        assert_preserved(expected_ticket, (await client._read_json(path, object))["ticket"], path)
        before, after = (
            stored[f"{path}/statement"],
            await client._read_json(f"{path}/statement", object),
        )
        assert after["balance"] + after["locked"] == before["balance"] + before["locked"]


async def test_upgrade_keeps_every_credit_and_pays_every_accepted_turn(directory, expected):
    turn_ids = expected["turn_ids"]
    challenger_key = SigningKey(bytes.fromhex(expected["seeds"]["challenger"]))
    async with start_stored_network(directory) as network:
        await check_upgraded_state(network.client, expected)
        challenge = commands.OpenChallenge(turn_ids["audited"], max_bond=400)
        await network.client.submit_request(challenger_key, challenge)
        validator = ScriptedValidator(NetworkLayout(directory / "network"), directory / "cache")
        async with validator.client:
            validator.start_polling()
            reports = [
                validator.report_confirmation("challenge-2", None),
                validator.report_challenge(3, is_upheld=False),
                validator.report_challenge(4, is_upheld=False),
                validator.report_audit(turn_ids["awaiting_audit"]),
            ]
            await asyncio.gather(*reports)  # The scheduler selects the order of the jobs.
            await validator.stop_polling()
        for name in PAYABLE_NAMES:
            item = (await network.wait_for_turn(turn_ids[name])).settlement
            assert (item.outcome, item.reward, item.refunded) == ("paid", 100, 400), name
        await check_continuation(network.client, directory)


async def test_activation_command_changes_nothing(directory):
    async with start_stored_network(directory) as network:
        await wait_for_upgrade(network.client)
        arguments = ("network", "activate-rules", "--directory", directory / "network")
        exit_code, output, *_ = await run_mirelay_process(*arguments)
    assert (exit_code, output.strip()) == (0, "Rules version 6 is already active.")
