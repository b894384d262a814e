"""Changed code opens a stored ledger with the same hashes, or stops and says why."""

import msgspec
import pytest

from mirelay.client.verification import verify_genesis
from mirelay.ledger.books import LedgerInvariantError
from mirelay.ledger.machine import Ledger
from mirelay.ledger.rules import audits
from mirelay.ledger.verification import verify_ledger
from mirelay.protocol import commands, reasons, rules_versions
from mirelay.protocol.entries import Proposal, decode_body
from mirelay.protocol.rules_versions import MAX_RULES_VERSION, UpgradeRequiredError
from tests.deterministic.checkers.snapshots import convert_state
from tests.ledger.driver import (
    HOLDER,
    OPERATOR,
    SUCCESSOR,
    WINDOW_MS,
    LedgerDriver,
    create_key,
    forge_entry,
    get_refusal_code,
)

NEXT_VERSION = MAX_RULES_VERSION + 1


def create_history():
    driver = LedgerDriver.create_funded()
    driver.report_audit(driver.complete_turn())
    driver.advance_time(WINDOW_MS)
    driver.withdraw_turn()
    driver.send(OPERATOR, commands.SetPaused(True, "Maintenance."))
    assert get_refusal_code(driver.assign_turn(HOLDER)) == "state_conflict"
    return driver


def replay_entries(entries):
    ledger = Ledger(decode_body(entries[0].body))
    for entry in entries[1:]:
        ledger.apply_entry(decode_body(entry.body))
    return ledger


def test_reworded_texts_change_receipts_and_no_hash(monkeypatch):
    entries = create_history().entries
    for code, template in list(reasons._TEMPLATES.items()):
        monkeypatch.setitem(reasons._TEMPLATES, code, f"Reworded: {template}")
    assert create_history().entries == entries
    assert replay_entries(entries).state.turns[1].settlement.explanation.startswith("Reworded")


@pytest.mark.parametrize("is_field_new", [True, False], ids=["new field", "deleted field"])
def test_change_to_the_fields_of_parameters_keeps_the_network_id(driver, is_field_new):
    genesis = msgspec.to_builtins(driver.state.genesis)
    if is_field_new:
        del genesis["parameters"]["max_audit_backlog"]
    else:
        genesis["parameters"]["deleted_fee"] = 5
    entry = forge_entry(
        driver.entries[0],
        commands=[{"type": "create_network", "genesis": genesis}],
        events=[{"type": "network_created", "genesis": genesis}],
    )
    driver.ledger, driver.entries = Ledger(entry), [entry]
    driver.state = driver.ledger.state
    driver.send(OPERATOR, commands.FundPool(1))
    served_entry = driver.ledger.genesis_entry.to_stored_entry()
    assert verify_genesis(served_entry, entry.hash) == driver.state.genesis
    assert verify_ledger(driver.export_lines()).network_id == entry.hash


def test_rule_change_without_a_new_version_stops_the_replay(monkeypatch):
    entries = create_history().entries
    monkeypatch.setattr(audits, "compute_reward", lambda *arguments: 7)
    with pytest.raises(LedgerInvariantError, match=r"do not follow.*reward=100.*reward=7"):
        replay_entries(entries)


@pytest.mark.parametrize(
    ("changes", "error_type", "message"),
    [
        ({"previous_hash": "f" * 64}, LedgerInvariantError, "has previous_hash=fff"),
        ({"rules_version": 1}, LedgerInvariantError, "has rules_version=1"),
        ({"rules_version": NEXT_VERSION}, UpgradeRequiredError, "Upgrade Mirelay"),
        ({"rules_version": 99, "events": [{"type": "new"}]}, UpgradeRequiredError, "version=99"),
        ({"format_version": 99}, UpgradeRequiredError, "format_version=99"),
    ],
)
def test_foreign_entry_stops_the_replay(driver, changes, error_type, message):
    with pytest.raises(error_type, match=message):
        replay_entries([driver.entries[0], forge_entry(driver.entries[1], **changes)])


def test_turn_keeps_its_rules_and_a_release_without_them_still_opens_the_ledger(
    driver, monkeypatch
):
    old_turn_id = driver.complete_turn()
    monkeypatch.setattr(rules_versions, "MAX_RULES_VERSION", NEXT_VERSION)
    driver.report_audit(old_turn_id)
    monkeypatch.setattr(rules_versions, "MIN_RULES_VERSION", NEXT_VERSION)
    with pytest.raises(LedgerInvariantError, match="must upgrade the retired"):
        driver.advance_time(1)
    upgrade = driver.apply(commands.UpgradeRules(NEXT_VERSION, "nonce"))
    for version in (MAX_RULES_VERSION, NEXT_VERSION):
        entry = driver.send(OPERATOR, commands.ActivateRules(version))
        assert get_refusal_code(entry) == "state_conflict"
    new_turn_id = driver.complete_turn(SUCCESSOR)
    versions = [turn.rules_version for turn in driver.state.open_turns]
    assert versions == [MAX_RULES_VERSION, NEXT_VERSION]
    driver.advance_time(WINDOW_MS)
    monkeypatch.setattr(audits, "compute_reward", lambda *arguments: 7)
    driver.report_audit(new_turn_id)
    state = replay_entries(driver.entries).state
    assert [state.turns[turn_id].settlement.reward for turn_id in (1, 2)] == [100, 7]
    assert verify_ledger(driver.export_lines()).retired_entry_count == upgrade.index - 1


def test_uncommitted_entry_leaves_the_state_unchanged():
    driver = LedgerDriver.create_funded()
    driver.report_audit(driver.complete_turn())
    driver.start_turn(SUCCESSOR)
    messages = [
        driver.sign(key, request)
        for key in map(create_key, "abcdefgh")
        for request in (
            driver.create_voucher(500).create_request(key.public_key),
            commands.JoinQueue(),
            commands.WithdrawCredits(1, ""),
        )
    ]
    proposal = Proposal(WINDOW_MS, (*messages, driver.sign(OPERATOR, commands.CloseNetwork(""))))
    expected_state = convert_state(driver.state)
    entry = driver.ledger.fork().apply_proposal(proposal)
    assert convert_state(driver.state) == expected_state
    assert driver.ledger.apply_proposal(proposal) == entry
