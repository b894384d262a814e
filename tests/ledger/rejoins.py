"""A rejoin entry has fixed events, so every replica stops if the rules decide other ones."""

from mirelay.consensus.messages import Entry, Rejoin
from mirelay.replica.entry_reader import EntryReader


def check_rejoin_entries(ledger):
    """Raise `LedgerInvariantError` unless both kinds of rejoin can follow `ledger.last_entry`."""
    reader = EntryReader(lambda start, stop: [])
    for is_cold_start in (False, True):
        entry = Entry(index=ledger.state.index + 1, term=1, payload=Rejoin(0, 0, is_cold_start))
        ledger.fork().apply_entry(reader.read_entry(entry, ledger.last_entry))
