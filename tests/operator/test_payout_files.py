"""Payout files as spreadsheets and people save them."""

import csv
import io

import pytest
from msgspec.structs import replace

from mirelay.operator.payments.payout_files import (
    Payment,
    PayoutError,
    encode_payments,
    load_payments,
)

NETWORK_ID = "a" * 64
PAYMENTS = [
    Payment(1, "pay-01", "b" * 64, 5000, "Zoë", {"Serial-1": 4000, "-2": 900}),
    Payment(1, "pay-02", "c" * 64, 77, "payee", {}),
]
UNPAID = Payment(1, "", "", 0, "", {})
TEXT = encode_payments(NETWORK_ID, PAYMENTS).decode("utf-8-sig")
HEADER, FIRST_ROW, SECOND_ROW = TEXT.splitlines(keepends=True)


def load_texts(directory, *texts, encoding="utf-8"):
    for index, text in enumerate(texts):
        (directory / f"{index}.TXT").write_bytes(text.encode(encoding))
    return sorted(load_payments(NETWORK_ID, [directory]), key=lambda item: item.payment_id)


@pytest.mark.parametrize(
    "texts",
    [
        ["\ufeff" + TEXT],
        [TEXT.replace("\r\n", "\r")],
        [TEXT.replace(",", ";").replace(";5000;", ";5000,00;")],
        [TEXT.replace(",", "\t")],
        [TEXT.replace(",", ", ")],
        ["Paid in May\n\n" + HEADER.title().replace("_", " ") + SECOND_ROW + ",,\n" + FIRST_ROW],
        ["".join(f"note,{line}" for line in (HEADER, FIRST_ROW, SECOND_ROW))],
        [HEADER + FIRST_ROW + "\ufeff" + HEADER + SECOND_ROW],
        [TEXT.replace("'", "")],
        ["By account ID, May\n" + TEXT.replace(",", ";")],
        [HEADER + FIRST_ROW, TEXT, HEADER],
    ],
    ids=lambda texts: "",
)
def test_resaved_files_have_the_same_payments(tmp_path, texts):
    assert load_texts(tmp_path, *texts) == PAYMENTS


@pytest.mark.parametrize(
    ("texts", "message"),
    [
        ([""], "no header"),
        ([FIRST_ROW + HEADER], "line 1 lacks the column"),
        ([HEADER + FIRST_ROW, f'"{HEADER.strip()}"\n"{SECOND_ROW.strip()}"'], "as one column"),
        ([f'"{SECOND_ROW.strip()}"\n' + HEADER + FIRST_ROW], "line 1 lacks the column"),
        ([HEADER + FIRST_ROW], "has row 2 of 2 of batch 1"),
        ([HEADER + SECOND_ROW], "has row 1 of 2 of batch 1"),
        ([HEADER + FIRST_ROW.replace("1 of 2", "1 of 1")], "line 2 has a wrong checksum"),
        ([TEXT[:-30]], "line 3 lacks the column"),
        ([TEXT.replace("vouchers", "notes")], "lacks the column 'vouchers'"),
        ([TEXT.replace("batch", "amount")], "lacks or repeats batch, amount"),
        ([TEXT.replace(",5000,", ",5.000,")], "line 2 has amount='5.000'"),
        ([TEXT.replace(",5000,", ",-5000,")], "line 2 has amount='-5000'"),
        ([TEXT.replace("Serial-1:4000 ", "")], "line 2 has a wrong checksum"),
        ([TEXT.replace("b" * 64, "d" * 64)], "line 2 has a wrong checksum"),
        ([TEXT.replace("\n3,", "\n1,")], "format_version=1"),
        ([TEXT.replace("\n3,", "\n2,")], "line 2 has a wrong checksum"),
        ([encode_payments("f" * 64, PAYMENTS).decode()], "another network"),
        ([TEXT + FIRST_ROW], "pay-01 is listed twice"),
        ([TEXT, TEXT.replace(",77,", ",78,")], "pay-02 is listed twice"),
        ([TEXT, TEXT.replace(",77,", ",unpaid,")], "Row 2 of batch 1 is listed twice"),
        ([TEXT + ",1,,,unpaid,,,2 of 2"], "Row 2 of batch 1 is listed twice"),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_ambiguous_or_altered_file_is_refused(tmp_path, texts, message):
    with pytest.raises(PayoutError, match=message):
        load_texts(tmp_path, *texts)


@pytest.mark.parametrize("encoding", ["utf-16", "cp1252"])
def test_other_encoding_is_refused(tmp_path, encoding):
    with pytest.raises(PayoutError, match="Save it as CSV in UTF-8"):
        load_texts(tmp_path, TEXT, encoding=encoding)


@pytest.mark.parametrize(
    "reference",
    ["=1+1", "-1", "@A1", "007", "", "a;=1", "a\t=1", "a\r\n=1", 'a",=1', "é 50%3B ", "payment_id"],
)
def test_reference_stays_text_with_any_delimiter(tmp_path, reference):
    payments = [replace(PAYMENTS[0], payout_reference=reference)]
    text = encode_payments(NETWORK_ID, payments).decode("utf-8-sig")
    for delimiter in ",;\t":
        _, row = csv.reader(io.StringIO(text), delimiter=delimiter)
        assert row[5][0] == row[6][0] == "'" if delimiter == "," else len(row) == 1
    assert load_texts(tmp_path, text) == load_texts(tmp_path, text.replace("'", "")) == payments


def test_account_with_many_vouchers_does_not_block_payouts(tmp_path):
    payments = [replace(PAYMENTS[0], vouchers={f"{index:032}": 1 for index in range(5000)})]
    assert load_texts(tmp_path, encode_payments(NETWORK_ID, payments).decode()) == payments


def test_deleted_row_can_be_stated_as_unpaid(tmp_path):
    assert load_texts(tmp_path, HEADER + FIRST_ROW + ",1,,,unpaid,,,2 of 2") == [
        UNPAID,
        PAYMENTS[0],
    ]


def test_unpaid_row_does_not_use_up_its_payment_id(tmp_path):
    """The next batch repeats that id, so the payment system refuses it if it was paid after all."""
    assert load_texts(tmp_path, TEXT.replace(",77,", ",Unpaid ,")) == [UNPAID, PAYMENTS[0]]


@pytest.mark.parametrize("version", [1, 2])
def test_unpaid_row_of_an_earlier_format_contradicts_its_unedited_copy(tmp_path, version):
    """F1924: such a row has no position."""
    checksum = "sum-1ed8bbc387ff1d12" * (version - 1)
    text = HEADER.replace("row,", "") + f"{version},1,pay-02,{'c' * 64},77,'payee,',{checksum}"
    with pytest.raises(PayoutError, match="of batch 1 is listed twice"):
        load_texts(tmp_path, text, text.replace(",77,", ",unpaid,"))


def test_format_2_has_only_the_paid_rows(tmp_path):
    row = f"2,1,pay-02,{'c' * 64},77,'payee,',sum-1ed8bbc387ff1d12"
    assert load_texts(tmp_path, HEADER.replace("row,", "") + row) == [
        replace(PAYMENTS[1], format_version=2)
    ]
