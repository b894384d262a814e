"""Contact and payment details never reach a turn of `chat` or `speech`."""

import pytest

from mirelay.tasks.text.personal_data import PERSONAL_DATA, has_personal_data
from tests.support.tasks.chat import import_chat
from tests.support.tasks.speech import import_speech
from tests.tasks.sequence_models import (
    create_conversation,
    read_examples,
    write_records,
    write_tone,
)


@pytest.mark.parametrize(
    "value",
    [
        *("mina@example.org", "Müller@bücher.example", "卡号4111111111111111。"),
        *("4111 1111 1111 1111", "4111 1111\n1111 1111", "3782-822463-10005"),
        *("+44 20 7946 0958", "(201) 555-0123", "201.555.0123", "01512 3456789", "030/1234567"),
        *("06 12 34 56 78", "06.12.34.56.78", "8 (912) 345-67-89", "(11) 96123-4567", "8123 4567"),
        *("电话13123456789", "０９０－１２３４－５６７８", "020\u00a07946\u20110958"),  # noqa: RUF001
        *("DE89 3704 0044 0532 0130 00", "Oh seven seven, oh oh nine, zero zero one-two-three"),
    ],
)
def test_personal_data_is_recognized(value):
    assert has_personal_data(f"Please use {value}. Thanks!")


@pytest.mark.parametrize(
    "value",
    [
        *("2024-03-15 10:30:00", "15.03.2024", "3/15/2024", "1990-2005", "3.14159265"),
        *("12,500,000", "10.0.19045", "192.168.10.100", "1 2 3 4 5 6 7 8 9 10", "@mina"),
        *("1200 - 350 - 125 = 725", "one two three", "commit 2ed61234567890ab"),
    ],
)
def test_other_numbers_are_kept(value):
    assert not has_personal_data(f"Please use {value}. Thanks!")


@pytest.fixture(scope="module")
def chat_task(tmp_path_factory):
    return import_chat(tmp_path_factory.mktemp("chat"), max_length=64)[0].task


@pytest.mark.slow
def test_conversation_is_skipped_whichever_message_has_it(chat_task, tmp_path):
    contents = [("Hi", "Yes"), ("mina@example.org", "Yes"), ("Hi", "Call 01512 3456789")]
    path = write_records(tmp_path / "a.jsonl", *(create_conversation(*item) for item in contents))
    texts, reasons = read_examples(chat_task, path)
    assert [target for _, target in texts] == ["Yes<end>"]
    assert reasons == dict.fromkeys(["a.jsonl:2", "a.jsonl:3"], f"may contain {PERSONAL_DATA}")


def test_plain_text_loses_only_the_paragraph(chat_task, tmp_path):
    (tmp_path / "a.txt").write_bytes(b"First.\r\n\r\nCall 01512\r\n3456789.\r\n\r\nLast.")
    (tmp_path / "b.txt").write_text("mina@example.org")
    texts, reasons = read_examples(chat_task, tmp_path)
    assert [text.removeprefix("<s>") for text, _ in texts] == ["First.\n\nLast."]
    assert reasons.keys() == {"a.txt", "b.txt"}


def test_recording_is_skipped_with_its_transcript(tmp_path):
    task = import_speech(tmp_path, language="German")[0].task
    for name, text in (("a", "Ja"), ("b", "01512 3456789")):
        write_tone(tmp_path / f"data/{name}.wav").with_suffix(".txt").write_text(text)
    texts, reasons = read_examples(task, tmp_path / "data")
    assert (len(texts), reasons) == (1, {"b.wav": f"its transcript may contain {PERSONAL_DATA}"})
