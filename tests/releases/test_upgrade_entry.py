"""A network of format 1 can be upgraded at any index, and nobody loses credits."""

from mirelay.format1.replay import Replay
from mirelay.ledger.machine import Ledger
from mirelay.ledger.statement import create_statement
from mirelay.protocol.entries import STORED_ENTRY_DECODER, Proposal, decode_body, decode_entry
from tests.ledger.rejoins import check_rejoin_entries
from tests.releases.test_stored_data import ARCHIVE_PATHS, extract_archive, load_lines


def compute_claim(state, account_id):
    """Return the account's balance, deposits and standby fees under format 1."""
    turn_claims = (
        turn.deposit + turn.carried_fee + (turn.standby_fee if turn.committed_hash else 0)
        for turn in state.open_turns
        if turn.account_id == account_id
    )
    return state.get_spendable_amount(account_id) + state.owed_fees[account_id] + sum(turn_claims)


def check_upgrade(replay, ledger):
    ledger.apply_entry(decode_body(replay.create_upgrade_body()))
    state = ledger.state
    for account_id in state.account_turn_ids:
        item = create_statement(state, account_id)
        deposits = sum(turn.deposit for turn in state.open_turns if turn.account_id == account_id)
        assert item.balance + deposits == compute_claim(replay._state, account_id)
        debits = item.forfeited_deposits + item.forfeited_bonds + item.withdrawn + item.locked
        assert item.vouchers + item.rewards + item.challenge_awards - debits == item.balance
    pending = [(turn.role, turn.state, turn.parent_version) for turn in state.pending_turns]
    assert pending in ([], [("holder", "submitted", state.head.version)])
    check_rejoin_entries(ledger)
    ledger.apply_proposal(Proposal(state.time_ms + 10**9, ()))


def test_upgrade_at_every_index_keeps_every_claim(tmp_path):
    coverage = set()
    for path in extract_archive(ARCHIVE_PATHS[0], tmp_path).rglob("*.jsonl"):
        entries = [decode_entry(STORED_ENTRY_DECODER.decode(line)) for line in load_lines(path)]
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
