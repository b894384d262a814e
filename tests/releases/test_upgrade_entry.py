"""A network of any release can be upgraded at any index, and nobody loses credits."""

import pytest

from mirelay.format1.replay import Replay
from mirelay.ledger.machine import Ledger
from mirelay.ledger.statement import create_statement
from mirelay.protocol.commands import UpgradeRules
from mirelay.protocol.entries import Proposal, decode_body
from mirelay.protocol.network import CLIENT_VERSION
from mirelay.protocol.records import Ticket
from mirelay.protocol.rules_versions import MIN_RULES_VERSION
from tests.ledger.rejoins import check_rejoin_entries
from tests.support.releases.stored_data import ARCHIVE_PATHS, extract_archive, load_entries

pytestmark = pytest.mark.slow


def compute_claim(state, account_id):
    """Return the account's balance, deposits and standby fees under format 1."""
    turn_claims = (
        turn.deposit + turn.carried_fee + (turn.standby_fee if turn.committed_hash else 0)
        for turn in state.open_turns
        if turn.account_id == account_id
    )
    return state.get_spendable_amount(account_id) + state.owed_fees[account_id] + sum(turn_claims)


def compute_holdings(state):
    """Return each account's balance, deposits, bonds and audited rewards."""
    statements = (create_statement(state, account_id) for account_id in state.account_turn_ids)
    holdings = {item.account_id: item.balance + item.locked for item in statements}
    for turn in state.open_turns:
        holdings[turn.account_id] += turn.reward or 0
    return holdings


def check_rules_upgrade(ledger):
    """Return the states of the turns that were open."""
    state = ledger.state
    holdings, turns = compute_holdings(state), state.open_turns
    challenges, tickets = dict(state.open_challenges), dict(state.tickets.items())
    ledger.apply_proposal(Proposal(state.time_ms, (UpgradeRules(MIN_RULES_VERSION, "0"),)))
    assert state.rules_version == MIN_RULES_VERSION
    assert (compute_holdings(state), state.open_challenges) == (holdings, challenges)
    for turn in turns:
        current = state.turns[turn.turn_id]
        if turn.state.is_pending:
            assert current.settlement.outcome == "voided"
            if turn.account_id not in state.exclusions:
                tickets[turn.account_id] = Ticket(turn.ticket_number)
        elif turn.state == "refused":
            assert (current.settlement or current.deferral).reason_code == "refused"
        elif current.settlement:  # The last entry had no room for its settlement.
            outcome = current.settlement.outcome
            assert (outcome, turn.state) in (("paid", "accepted"), ("abandoned", "deferred"))
        else:
            assert current == turn
    assert dict(state.tickets.items()) == tickets
    assert state.steering.version == 0
    assert state.parameters.min_client_version == CLIENT_VERSION
    check_rejoin_entries(ledger)
    forfeited = state.balances.compute_books().forfeited_pool
    ledger.apply_proposal(Proposal(state.time_ms + 10**9, ()))
    assert state.balances.compute_books().forfeited_pool == forfeited
    return {turn.state for turn in turns}


def check_upgrade(replay, ledger):
    ledger.apply_entry(decode_body(replay.create_upgrade_body()))
    state = ledger.state
    for account_id in state.account_turn_ids:
        item = create_statement(state, account_id)
        deposits = sum(turn.deposit for turn in state.open_turns if turn.account_id == account_id)
        assert item.balance + deposits == compute_claim(replay._state, account_id)
        debits = item.forfeited_deposits + item.forfeited_bonds + item.withdrawn + item.locked
        assert item.vouchers + item.rewards + item.challenge_awards - debits == item.balance
    pending = [(turn.state, turn.parent_version) for turn in state.pending_turns]
    assert pending in ([], [("submitted", state.head.version)])
    check_rejoin_entries(ledger)
    check_rules_upgrade(ledger)


def test_upgrade_at_every_index_keeps_every_claim(tmp_path):
    coverage = set()
    for path in extract_archive(ARCHIVE_PATHS[0], tmp_path).rglob("*.jsonl"):
        entries = load_entries(path)
        replay, ledger = Replay(), Ledger(entries[0])
        replay.append_proposal(entries[0].body)
        for entry in entries[1:]:
            replay.append_proposal(entry.body)
            ledger.apply_entry(entry)
            check_upgrade(replay, ledger.fork())
            coverage |= {turn.role for turn in replay._state.open_turns}
            coverage |= {"carried" for turn in replay._state.open_turns if turn.carried_fee}
            coverage |= {"owed" for amount in replay._state.owed_fees.values() if amount}
    assert coverage == {"holder", "standby", "superseded", "spot_check", "carried", "owed"}


@pytest.mark.parametrize("archive_path", ARCHIVE_PATHS[1:], ids=lambda path: path.name)
def test_upgrade_of_retired_rules_at_every_index_keeps_every_credit(archive_path, tmp_path):
    coverage = set()
    for path in extract_archive(archive_path, tmp_path).rglob("*.jsonl"):
        genesis_entry, *entries = load_entries(path)
        ledger = Ledger(genesis_entry)
        for entry in entries:
            ledger.apply_entry(entry)
            if entry.rules_version > 1:
                coverage |= check_rules_upgrade(ledger.fork())
    failed_state = "deferred" if ARCHIVE_PATHS.index(archive_path) > 4 else "refused"
    assert coverage >= {"training", "submitted", failed_state, "accepted"}
