"""Payout references that only the operator can read (U4)."""

import pytest

from mirelay.protocol.payout_references import MAX_REFERENCE_BYTES, ReferenceReader, seal_reference
from mirelay.protocol.types import MAX_TEXT_LENGTH
from tests.ledger.driver import HOLDER, OPERATOR, SUCCESSOR


def seal_text(text, operator=OPERATOR, account=HOLDER):
    return seal_reference(operator.public_key, account.public_key, text)


@pytest.mark.parametrize("text", ["", "=Zoë\0\n", "é" * (MAX_REFERENCE_BYTES // 2)], ids=len)
def test_operator_opens_a_sealed_reference(text):
    assert len(sealed := seal_text(text)) <= MAX_TEXT_LENGTH
    assert ReferenceReader(OPERATOR).open_reference(HOLDER.public_key, sealed) == text


def test_sealed_references_reveal_neither_equality_nor_a_typical_length():
    texts = {seal_text(text) for text in ("a", "a", "a" * 95)}
    assert (len(texts), len(set(map(len, texts)))) == (3, 1)


def test_plaintext_damaged_and_copied_references_are_returned_unchanged():
    for text in (
        "DE89 3704",
        *(f"mirelay-sealed-1:{suffix}" for suffix in ("", "é", "A", "AAAA")),
        seal_text("a")[:-8],
        seal_text("a", operator=SUCCESSOR),
        seal_text("a", account=SUCCESSOR),
    ):
        assert ReferenceReader(OPERATOR).open_reference(HOLDER.public_key, text) == text
