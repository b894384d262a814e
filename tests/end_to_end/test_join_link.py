"""`mirelay network link` and `mirelay join LINK`."""

import pytest

from mirelay.contributor.joining import join_by_link
from mirelay.contributor.state import StateDirectory
from mirelay.operator.administration import Operator
from mirelay.protocol.commands import WithdrawCredits
from mirelay.protocol.enrollment import Enrollment
from mirelay.protocol.links import decode_link
from mirelay.protocol.network import Role
from tests.contributor.network import run_network
from tests.support.commands import run_mirelay_process
from tests.support.end_to_end.join_link import run_json
from tests.support.waiting import wait_until

pytestmark = pytest.mark.slow


async def read_error(*arguments):
    exit_code, output, errors = await run_mirelay_process(*arguments)
    assert (exit_code, output) == (1, ""), errors
    return errors


async def test_link_funds_newcomers_within_its_limits_also_without_its_first_replica(
    start_network, tmp_path
):
    network = await start_network(3)
    command = "network", "link", "--directory", network.cluster.layout.directory

    options = "--credit-value", "0.01 eur", "--install-source", "https://host.invalid/a.whl"
    link = (await run_json(*command, "--sponsor", 3, "--per-hour", 1, *options))["link"]
    network.cluster.kill_node(Role.REPLICA, 0)
    first, second = (("join", link, "--directory", tmp_path / name) for name in "ab")
    for _ in range(2):
        account = (await run_json(*first))["account"]
        assert (account["balance"], account["sponsored_balance"]) == (0, 400)
    assert (await run_json(*command))["sponsored_deposit_count"] == 2
    assert "available within 60 minutes" in await read_error(*second)
    await run_json(*command, "--sponsor", 0)
    assert (await run_json(*second))["account"]["sponsored_balance"] == 0
    await run_json(*command, "--sponsor", 1)
    assert (await run_json(*second))["account"]["sponsored_balance"] == 400
    altered = "join", link[:-32] + 32 * "a", "--directory", tmp_path / "c"
    assert "serves another network" in await read_error(*altered)
    assert not (tmp_path / "c" / "invite.json").exists()
    await network.synchronize()
    enrollment = (await network.client.get_network_page()).enrollment
    assert (enrollment.credit_value.micros, enrollment.credit_value.currency) == (10_000, "EUR")
    await network.audit_ledger()


async def test_hourly_limit_ends_on_an_idle_ledger(tmp_path, monkeypatch):
    monkeypatch.setattr("mirelay.ledger.rules.sponsorship._HOUR_MS", 1000)
    async with run_network(tmp_path, has_validator=False) as network:
        sponsorship = network.operator.create_sponsorship(400, 2, 1)
        await network.operator.set_enrollment(Enrollment(sponsorship=sponsorship))
        link = decode_link((await network.client.get_network_page()).link)
        await join_by_link(StateDirectory(tmp_path / "a"), link, None)
        entries = await network.client.get_ledger(1)
        end_ms = max(entry.time_ms for entry in entries if entry.events) + 1000
        await wait_until(network.client.get_status, lambda status: status.time_ms >= end_ms)
        status = await join_by_link(StateDirectory(tmp_path / "b"), link, None)
        assert status.account.sponsored_balance == 400


async def test_link_gives_one_deposit_after_it_is_changed(tmp_path):
    async with run_network(tmp_path, has_validator=False) as network:
        sponsorship = network.operator.create_sponsorship(400, 2, 60)
        await network.operator.set_enrollment(Enrollment(sponsorship=sponsorship))
        link = decode_link((await network.client.get_network_page()).link)
        await join_by_link(StateDirectory(tmp_path / "a"), link, None)
        await network.operator.change_parameters({"deposit": 800, "window_ms": 600_000}, "")
        status = await join_by_link(StateDirectory(tmp_path / "b"), link, None)
        assert status.account.sponsored_balance == 800
        assert (await network.client.get_network_page()).sponsored_deposit_count == 0


@pytest.mark.parametrize(
    "command", [("activate-rules",), ("link", "--install-source", "https://example.org/a.whl")]
)
async def test_command_renews_a_link_with_an_earlier_deposit(tmp_path, command):
    """F2234: release 0.4.0 leaves such a link, and so does a `set` during `link --sponsor`."""
    async with run_network(tmp_path, has_validator=False) as network:
        deposit = (await network.operator.fetch_parameters()).deposit
        sponsorship = network.operator.create_sponsorship(deposit // 2, 2, 60)
        await network.operator.set_enrollment(Enrollment(sponsorship=sponsorship))
        await run_json("network", *command, "--directory", network.operator.directory)
        async with network.operator.connect() as client:
            link = decode_link((await client.get_network_page()).link)
        status = await join_by_link(StateDirectory(tmp_path / "a"), link, None)
        assert status.account.sponsored_balance == deposit


async def test_other_interval_keeps_the_operators_longer_slot(tmp_path):
    async with run_network(tmp_path, has_validator=False) as network:
        previous = await network.operator.fetch_parameters()
        await network.operator.change_parameters(
            {"slot_ms": previous.turn_timeout_ms, "window_ms": 600_000}, ""
        )
        change = await network.operator.change_parameters(
            {"pipeline_depth": previous.pipeline_depth + 1}, ""
        )
        assert change.current.slot_ms == previous.turn_timeout_ms


async def test_join_is_repeatable_after_a_withdrawal_of_the_whole_balance(start_network, tmp_path):
    network, directory = await start_network(), StateDirectory(tmp_path / "account")
    sponsorship = network.operator.create_sponsorship(400, 2, 60)
    await network.operator.set_enrollment(Enrollment(sponsorship=sponsorship))
    link = decode_link((await network.client.get_network_page()).link)
    await join_by_link(directory, link, network.operator.issue_voucher(50))
    await network.client.submit_request(directory.load_key(), WithdrawCredits(50, ""))
    assert (await join_by_link(directory, link, None)).account.total_balance == 0


async def test_join_during_a_change_of_the_deposit_is_counted(tmp_path, monkeypatch):
    async with run_network(tmp_path, has_validator=False) as network:
        sponsorship = network.operator.create_sponsorship(400, 2, 60)
        set_enrollment = Operator.set_enrollment
        await network.operator.set_enrollment(Enrollment(sponsorship=sponsorship))
        link = decode_link((await network.client.get_network_page()).link)

        async def set_enrollment_after_a_join(*arguments):
            await join_by_link(StateDirectory(tmp_path / "account"), link, None)
            return await set_enrollment(*arguments)

        monkeypatch.setattr(Operator, "set_enrollment", set_enrollment_after_a_join)
        await network.operator.change_parameters({"deposit": 800, "window_ms": 600_000}, "")
        assert (await network.client.get_network_page()).sponsored_deposit_count == 1
