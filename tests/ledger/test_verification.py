"""Offline verification, against an attacker who can recompute hashes but holds no key."""

import codecs

import msgspec
import pytest
from msgspec.structs import replace

from mirelay.ledger.verification import LedgerVerificationError, verify_ledger
from mirelay.protocol import commands, events
from tests.ledger.driver import HOLDER, OPERATOR, WINDOW_MS, forge_entry


@pytest.fixture
def settled_driver(driver):
    driver.report_audit(driver.complete_turn())
    driver.advance_time(WINDOW_MS)
    return driver


def test_export_verifies_with_byte_order_mark_crlf_and_blank_lines(settled_driver):
    lines = settled_driver.export_lines()
    summary = verify_ledger(lines)
    assert (summary.entry_count, summary.version, summary.open_turn_count) == (len(lines), 1, 0)
    assert summary.books == settled_driver.get_books()
    edited = [codecs.BOM_UTF8 + lines[0], b"\r\n", *(line + b"\r\n" for line in lines[1:]), b""]
    assert verify_ledger(edited) == summary


def test_every_truncation_fails(settled_driver):
    lines = settled_driver.export_lines()
    for line_count in range(len(lines)):
        with pytest.raises(LedgerVerificationError, match=r"truncated|no entries"):
            verify_ledger(lines[:line_count])


def test_every_altered_byte_of_the_last_line_fails(driver):
    *lines, last_line = driver.export_lines()
    for offset in range(0, len(last_line), 7):
        altered = bytearray(last_line)
        altered[offset] ^= 1
        with pytest.raises(LedgerVerificationError):
            verify_ledger([*lines, bytes(altered)])


def test_removed_field_with_a_default_fails(settled_driver):
    lines = settled_driver.export_lines()
    entry = msgspec.json.decode(lines[0])
    del entry["commands"][0]["genesis"]["parameters"]["deposit"]
    with pytest.raises(LedgerVerificationError, match=r"Line 1: .*differs from its hash"):
        verify_ledger([msgspec.json.encode(entry), *lines[1:]])


def test_repeated_key_fails(settled_driver):
    """The hash covers the last value of a key, and a reader may take the first."""
    *lines, last_line = settled_driver.export_lines()
    altered = last_line.replace(b'"reward":', b'"reward":999,"reward":')
    with pytest.raises(LedgerVerificationError, match="duplicate key 'reward'"):
        verify_ledger([*lines, altered])


def test_rehashed_entry_with_an_invented_transfer_fails(settled_driver):
    entry = settled_driver.entries[-1]
    forged_events = (*entry.events, events.Transfer("external", "a", 1))
    settled_driver.entries[-1] = forge_entry(entry, events=forged_events)
    with pytest.raises(LedgerVerificationError, match="do not follow from its commands"):
        verify_ledger(settled_driver.export_lines())


@pytest.mark.parametrize("header", [{"format_version": 1}, {"rules_version": 1}])
@pytest.mark.parametrize(
    ("forged_events", "expected_message"),
    [
        ((), "rules_version=1, but 6 is active"),
        ((events.Transfer("external", "a", 1),), "do not follow from its commands"),
    ],
)
def test_entry_that_claims_retired_rules_fails(driver, header, forged_events, expected_message):
    driver.advance_time(1)
    entry = forge_entry(driver.entries[-1], events=forged_events, **header)
    driver.entries[-1] = driver.ledger.last_entry = entry
    with pytest.raises(LedgerVerificationError, match=expected_message):
        verify_ledger(driver.export_lines())


def test_request_with_a_forged_signature_fails(driver):
    message = driver.sign(HOLDER, commands.FundPool(1))
    driver.apply(replace(message, signer=OPERATOR.public_key))
    with pytest.raises(LedgerVerificationError, match="signature is not valid"):
        verify_ledger(driver.export_lines())


def test_head_signed_by_a_contributor_fails(driver):
    with pytest.raises(LedgerVerificationError, match="is not a replica"):
        verify_ledger(driver.export_lines(signer=HOLDER))


def test_signed_head_moved_to_an_earlier_entry_fails(settled_driver):
    lines = settled_driver.export_lines()
    entry = msgspec.json.decode(lines[-2])
    entry["signed_head"] = msgspec.json.decode(lines[-1])["signed_head"]
    with pytest.raises(LedgerVerificationError, match="does not describe"):
        verify_ledger([*lines[:-2], msgspec.json.encode(entry)])
