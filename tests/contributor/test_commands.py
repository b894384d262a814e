"""The commands of a contributor and of an auditor, as separate processes."""

import json
import re

import pytest
from click.testing import CliRunner

from mirelay.cli.main import main
from mirelay.client.errors import NetworkUnavailableError
from mirelay.client.network_client import NetworkClient
from mirelay.contributor.account import withdraw_credits
from mirelay.contributor.state import StateDirectory
from mirelay.protocol.commands import JoinQueue
from mirelay.protocol.tokens import encode_invite, encode_voucher
from mirelay.weights.snapshot import load_weights
from tests.contributor.network import BALANCE
from tests.support.contributor.commands import run_python


@pytest.fixture
def run_mirelay(tmp_path, monkeypatch):
    monkeypatch.setenv("MIRELAY_DIRECTORY", str(tmp_path / "state"))

    async def run(*arguments, exit_code=0):
        code, stdout, stderr = await run_python(tmp_path, "-m", "mirelay", *arguments)
        assert (code, "Traceback" in stderr) == (exit_code, False), stderr
        return stderr if code else stdout

    return run


@pytest.mark.slow
async def test_contributor_joins_trains_exports_and_withdraws(network, run_mirelay, tmp_path):
    invite, data = encode_invite(network.operator.invite), network.create_options().data_path
    voucher = encode_voucher(network.operator.issue_voucher(BALANCE))
    assert "mirelay join" in await run_mirelay("status", exit_code=1)
    assert "truncated" in await run_mirelay("join", invite[:-20], exit_code=1)
    assert "needs a deposit of 400" in await run_mirelay("join", invite[:72], invite[72:])
    for _ in range(2):
        assert "Balance: 1000" in await run_mirelay("join", invite, "--voucher", voucher)

    assert "12,288 unused examples, enough for" in await run_mirelay("check", data)
    assert (await network.client.get_status()).ticket_count == 0
    output = await run_mirelay("contribute", data, "--once", "--allow-battery", "--json")
    assert json.loads(output)["version"] == 1
    turn = await network.wait_for_turn(1)
    assert turn.settlement.reward > 0

    await network.client.submit_request(StateDirectory(tmp_path / "state").load_key(), JoinQueue())
    withdraw = ("withdraw", "--payout-reference", "payee")
    assert "insufficient_funds" in await run_mirelay(*withdraw, BALANCE, exit_code=1)
    assert f"Withdrew {BALANCE + turn.settlement.reward - 400}" in await run_mirelay(
        *withdraw, "All"
    )
    assert "--leave-queue" in await run_mirelay(*withdraw, "all", exit_code=1)
    await run_mirelay(*withdraw, 300, "--leave-queue")
    status = json.loads(await run_mirelay("status", "--json"))
    assert (status["account"]["balance"], status["receipts"][0]["status"]) == (100, "paid")
    rows = re.findall(r"^([ +=-]) +(\d+)  ", await run_mirelay("statement"), re.MULTILINE)
    assert sum(int(sign + amount) for sign, amount in rows[:7]) == int(rows[7][1]) == 100

    await run_mirelay("model", "export", "--version", 1)
    exported = load_weights(tmp_path / "model.safetensors")
    assert exported.compute_hash() == turn.submission.weights_hash
    anonymous = ("--invite", invite, "--directory", tmp_path / "absent")
    output = await run_mirelay("model", "export", *anonymous)
    assert "Wrote version 1" in output and "trainable parameters" in output
    await run_mirelay("ledger", "export", *anonymous)
    assert not (tmp_path / "absent").exists()
    assert "Valid" in await run_mirelay("ledger", "verify", "ledger.jsonl")
    lines = (tmp_path / "ledger.jsonl").read_text().splitlines(keepends=True)
    (tmp_path / "ledger.jsonl").write_text("".join(lines[:-1]))
    assert "truncated" in await run_mirelay("ledger", "verify", "ledger.jsonl", exit_code=1)


@pytest.mark.parametrize("options", [(), ("--payout-reference", " ")])
def test_withdrawal_requires_a_payout_reference(tmp_path, options):
    result = CliRunner().invoke(main, ["withdraw", "all", "--directory", str(tmp_path), *options])
    assert (result.exit_code, "--payout-reference" in result.stderr) == (2, True)


async def test_status_imports_no_numpy_and_waiting_imports_no_torch(tmp_path):
    script = (
        "import sys, mirelay.cli.account, mirelay.cli.contributor; print('numpy' in sys.modules);"
        "import mirelay.cli.sessions; print('torch' in sys.modules)"
    )
    assert await run_python(tmp_path, "-c", script) == (0, "False\nFalse\n", "")


@pytest.mark.parametrize(("amount", "balances"), [(100, (900, 800)), (None, (0,))])
async def test_withdrawal_repeated_after_a_lost_reply_is_applied_once(
    network, monkeypatch, amount, balances
):
    state = await network.create_account()
    submit_signed = NetworkClient.submit_signed

    async def lose_reply(*arguments, **options):
        await submit_signed(*arguments, **options)
        raise NetworkUnavailableError

    with monkeypatch.context() as patch, pytest.raises(NetworkUnavailableError):
        patch.setattr(NetworkClient, "submit_signed", lose_reply)
        await withdraw_credits(state, amount, "payee")
    for expected_balance in balances:
        assert (await withdraw_credits(state, amount, "payee")).amount == (amount or BALANCE)
        assert (await network.get_account(state)).balance == expected_balance
