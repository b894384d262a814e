"""A salvaged log knows that every entry which released a blob is committed (F1785)."""

from types import SimpleNamespace

from mirelay.protocol.commands import GateDecision
from mirelay.replica.disk.commit_index import infer_commit_index
from tests.ledger.driver import HOLDER, LedgerDriver


def test_deferral_that_releases_segments_counts_as_committed():
    driver = LedgerDriver.create_funded()
    for _ in range(2):
        driver.submit_turn(HOLDER, turn_id := driver.start_turn())
        release_index = driver.report_gate(turn_id, GateDecision.REFUSE).index
    driver.add_account()
    entries = [SimpleNamespace(payload=entry.body) for entry in driver.entries]
    log = SimpleNamespace(
        get_last_index=lambda: len(entries),
        get_entries=lambda start, stop, max_bytes: entries[start - 1 : stop - 1],
    )
    assert infer_commit_index(log, 0, 3) == release_index
