"""A messenger's export is skipped under any file name."""

import pytest

from mirelay.tasks.data.selection import DataSelection
from mirelay.tasks.text.files import scan_text_files
from mirelay.tasks.text.formats import TextFormat, use_text_format
from mirelay.tasks.text.messengers import MESSENGER_REASON, is_messenger_export
from tests.support.tasks.chat import task  # noqa: F401
from tests.tasks.sequence_models import create_conversation, read_examples, write_records

LAYOUTS = [
    "\u200e[12.03.24, 10:0{0}:05] {1}: {2}\r",
    "[3/12/24, 9:0{0}:05\u202fPM] ~\u202f{1}: {2}",
    "12/03/2024, 10:0{0} - {1}: {2}",
    "12/3/24 9:0{0} p. m. - {1}: {2}",
    "12.3.2024 klo 10.0{0} - {1}: {2}",
    "[2024/3/12 下午9:0{0}:05] {1}: {2}",
    "[10:0{0}, 12/03/2024] {1}: {2}",
    "2024년 3월 12일 오전 10:0{0}, {1} : {2}",
    "[{1}] [오전 10:0{0}] {2}",
    "2024-03-12 09 h 1{0} - {1}: {2}",
    "12.03.24 \u0433., 9:1{0} nachm. - {1}: {2}",
    "Mar 12, 9:1{0} AM - prof. {1} of the old school: {2}",
    "[12.3.2024, 09:1{0}] <<< {2}",
    "2024-03-12T09:1{0}:05.000Z: {1}: {2}",
    "12/3/2024, 9:1{0} de la noche - {1}: {2}",
    "12/3/24, பிற்பகல் 9:1{0} - {1}: {2}",
    "09:1{0} {1} {2}",
    "> {1}:\n{2}\n",
    "10:0{0}\t{1}\t{2}",
    "[10:0{0}] <{1}> {2}",
    "{1}, [12.03.2024 10:0{0}]\n{2}\n",
    "[12-Mar-24 10:0{0} AM] {1}\n{2}\n",
    "{1} — Today at 10:0{0} AM\n{2}",
    "**{1}**  10:0{0} AM\n{2}",
    "{1}\n  10:0{0}\n{2}",
    "{1} (10:0{0}): {2}",
    "Mar 12, 2024  5:0{0}:42 PM\n{1}\n{2}\n",
    "{1}\n{2}\nMar 12, 2024 5:0{0}:42pm\n",
    "2024-03-12 10:0{0}:00 {1}\n{2}\n",
    "2024-03-12T10:0{0}:00Z | {1} | {2}",
    '12/03/2024,10:0{0}:00,"{1}","","{2}"',
]


def create_export(layout):
    texts = zip(["Ann Example", "Bo"] * 2, ("Are you well", "No", "Why", "A cold"), strict=True)
    return "\n".join(layout.format(index, *item) for index, item in enumerate(texts))


@pytest.mark.parametrize("layout", LAYOUTS)
def test_export_is_recognized(layout):
    assert is_messenger_export(create_export(layout), b"a.txt")


@pytest.mark.parametrize(
    "layout",
    [
        "{1}: {2}",
        "<{1}> {2}",
        "{1}:\n\t[9:1{0} PM]{2}",
        "**{1}** _09:1{0}_\n{2}\n",
        "> {1} [U01] @ 12/03/2024 09:1{0}:05 Z:\n{2}\n",
        "00:1{0}:05.123,00:1{0}:08.123\n{1}: {2}\n",
    ],
)
def test_alternating_senders_are_recognized_in_any_layout(layout):
    assert is_messenger_export("\n".join([create_export(layout)] * 2), b"a.txt")


@pytest.mark.parametrize(("names", "line_count"), [("ABCDEFGH", 1), ("BC", 9)])
@pytest.mark.parametrize("layout", ["**{}x** _09:10_\n", "{}x [U01] @ 12/03/2024 09:10:05 Z:\n"])
def test_timed_senders_are_recognized_in_any_group_and_length(layout, names, line_count):
    text = "".join(layout.format(name) + "It rained.\n" * line_count for name in names * 3)
    assert is_messenger_export(text, b"a.txt")


@pytest.mark.parametrize(
    "text",
    [
        "09:00 Opening: welcome\n10:00 Talk: trees\n11:00 Break: coffee\n12:00 Panel: bees",
        "2024-03-12 10:00:00 INFO: started\n2024-03-12 10:00:01 INFO: ready\n" * 2,
        "On 12.03.2024 at 10:00 we met. She said: hello.\n" * 4,
        "1.2.3 - 2024-03-12\nFixed: a crash\n1.2.4 - 2024-03-13\nFixed: a leak\n" * 2,
        "User: Hi\nAssistant: It is 10:00.\n" * 4,
        '{\n"name": "Ann",\n"age": 3\n},\n' * 8,
        "Added: v10.12\nIt reads.\nIt waits.\nRemoved: v12.10\nIt writes.\nIt ends.\n" * 4,
        "Q: Why?\nA: It rains.\n" * 8,
        "".join(
            f"March {day}, 2024 9:15 PM\nIt rained all day, so we read.\n" for day in range(1, 9)
        ),
        "Soup\nServes: 4\nTime: 20 minutes\nBoil the water.\n" * 8,
        "".join(f"Citizen {name}:\nHear me speak.\n\n" for name in "ABCDEFGH") * 4,
    ],
)
def test_other_text_with_times_is_no_export(text):
    assert not is_messenger_export(text, b"a.txt")


def test_alternating_labels_count_in_a_prompt_but_not_in_a_reply(task, tmp_path):  # noqa: F811
    text = "A1: Hi\nB2: No\n" * 3
    records = create_conversation(text, "Yes"), create_conversation("Hi", text)
    texts, reasons = read_examples(task, write_records(tmp_path / "a.jsonl", *records))
    assert (len(texts), reasons["a.jsonl:1"]) == (1, MESSENGER_REASON)


def test_every_reader_skips_an_export_unless_it_is_named(task, tmp_path):  # noqa: F811
    (tmp_path / "_chat.txt").write_text(text := create_export(LAYOUTS[0]))
    assert scan_text_files(tmp_path).skipped_paths == [(b"_chat.txt", MESSENGER_REASON)]
    write_records(tmp_path / "a.jsonl", {"text": text}, create_conversation("Hi", text))
    names = ["_chat.txt", "a.jsonl:1", "a.jsonl:2"]
    assert read_examples(task, tmp_path) == ([], dict.fromkeys(names, MESSENGER_REASON))
    selection = DataSelection(include_patterns=frozenset([b"*", b"_chat.txt"]))
    for context in (selection.activate(), use_text_format(TextFormat.PROSE)):
        with context:
            assert len(scan_text_files(tmp_path).files) == 1
            assert "_chat.txt" not in read_examples(task, tmp_path)[1]
