"""A record's fields and structure are understood, or the record is skipped and listed."""

import json

import pytest

from mirelay.tasks.data.example_ids import list_example_ids, resolve_aliases
from mirelay.tasks.data.selection import DataSelection, Review
from mirelay.tasks.photos.decoding import SkipReason
from mirelay.tasks.text.formats import TextFormat, use_text_format
from tests.support.known_bugs import expect_failure
from tests.support.tasks.chat import import_chat, task  # noqa: F401
from tests.tasks.sequence_models import create_conversation, read_examples, write_records

CONVERSATION, PAIR = create_conversation("Hi", "Yes"), {"question": "Hi", "answer": "Yes"}
EXPECTED = [("<s>[user]Hi<end>\n[assistant]Yes<end>", "Yes<end>")]
MASKS = [{"train": False}, {"loss": "False"}, {"masked": True}, {"loss_scale": 0}]


def extend_reply(fields, *next_contents):
    user, reply, *others = create_conversation("Hi", "Yes", *next_contents)["messages"]
    return {"messages": [user, reply | fields, *others]}


def create_chatgpt_export(**reply_fields):
    def create_node(role, text, parent, **fields):
        content = {"content_type": "text", "parts": [text]}
        return {
            "parent": parent,
            "message": {"author": {"role": role}, "content": content} | fields,
        }

    nodes = {
        "root": {"parent": None, "message": None},
        "system": create_node("system", "", "root", weight=0),
        "prompt": create_node("user", "Hi", "system", create_time=1.5, recipient="all"),
        "replaced": create_node("assistant", "No", "prompt"),
        "reply": create_node("assistant", "Yes", "prompt", **reply_fields),
    }
    return {"title": "Greeting", "mapping": nodes, "current_node": "reply"}


@pytest.mark.parametrize(
    ("record", "reason"),
    [
        *((extend_reply(mask), "has no reply") for mask in MASKS),
        (extend_reply({"weight": -1}), "'weight'"),
        (extend_reply({"train_detail": [{"begin_offset": 0, "train": False}]}), "'train_detail'"),
        (extend_reply({"reasoning_content": "Hm"}), "'reasoning_content'"),
        (extend_reply({"finish_reason": "length"}), "'finish_reason'"),
        (extend_reply({"value": "No"}), "'value'"),
        (extend_reply({"metadata": {"train": False}}), "'metadata'"),
        (CONVERSATION | {"kto_tag": False}, "'kto_tag'"),
        (CONVERSATION | {"label": "bad"}, "'label'"),
        (CONVERSATION | {"images": ["a.jpg"]}, "'images'"),
        (CONVERSATION | {"documents": [{"text": "A"}]}, "'documents'"),
        (CONVERSATION | {"context": "A passage"}, "'context'"),
        (CONVERSATION | {"history": [["A", "B"]]}, "'history'"),
        (CONVERSATION | {"system": "A", "system_prompt": "B"}, "'system_prompt'"),
        (PAIR | {"choices": ["Yes", "No"]}, "'choices'"),
        (PAIR | {"imageId": 7}, "'imageid'"),
        (PAIR | {"document_url": "a.pdf"}, "'document_url'"),
        (PAIR | {"file_name": "1.png"}, "'file_name'"),
        (PAIR | {"metadata": {"a": [{"isCorrect": False}]}}, "'metadata'"),
        (PAIR | {"meta": json.dumps({"images": ["a"]})}, "'meta'"),
        (PAIR | {"tags": ["rejected"]}, "'tags'"),
        (PAIR | {"question": "Use the title.", "title": "Bees"}, "'title'"),
        (
            {"messages": [x | {"time": 9 - i} for i, x in enumerate(CONVERSATION["messages"])]},
            "order",
        ),
        ({"author": "Ann", "date": "2024", "text": "Hi there"}, "messenger"),
        (PAIR | {"deleted_at": "2024"}, "'deleted_at'"),
        (PAIR | {"question": "Translate to French", "source": "Hello"}, "'source'"),
        (create_conversation("See <|image_1|> here", "Yes"), "refers to an image"),
        (PAIR | {"metadata": {"tests_passed": False}}, "'metadata'"),
        (create_conversation("<start_of_image> Hi", "Yes"), "refers to an image"),
        (PAIR | {"valid": False}, "'valid'"),
        (PAIR | {"rating": 1}, "'rating'"),
        (PAIR | {"output": "No"}, "'answer'"),
        (PAIR | {"Answer": "No"}, "twice"),
        (PAIR | {"text": "A passage"}, "'text'"),
        (PAIR | {"source": "Der Zug ist voll."}, "'source'"),
        (PAIR | {"prompt": "A passage. Q: Hi A: Yes"}, "'prompt'"),
        (PAIR | {"answer": ["Yes ", "Yeah"]}, "several texts"),
        (PAIR | {"answer": "['Yes', 'Yeah']"}, "serialized"),
        (PAIR | {"answer": "['Yes' 'Yeah']"}, "serialized"),
        (PAIR | {"answer": '["Yes"]'}, "serialized"),
        (PAIR | {"answer": "{'text': ['Yes'], 'start': [3]}"}, "serialized"),
        (PAIR | {"question": "[{'role': 'user', 'content': 'Hi'}]"}, "in HTML or JSON"),
        (create_conversation([{"text": "A"}, {"text": "B"}], "Yes"), "several texts"),
        (create_conversation("Hi", [{"type": "thinking", "text": "Hm"}]), "'type'"),
        (create_conversation("Hi", [{"text": "No", "train": False}]), "only in part"),
        (create_conversation("<image>\nHi", "Yes"), "refers to an image"),
        ({"text": "Positive", "question": "Hi"}, "'question'"),
        ({"type": "message", "user": "U1", "text": "Hi there", "ts": "1.5"}, "'user'"),
        ({"chat_id": 1, "date": "2024", "text": "Hi there"}, "messenger"),
        (PAIR | {"task": "Translate it"}, "'task'"),
        (PAIR | {"xray_id": 7}, "'xray_id'"),
        (PAIR | {"metadata": {"page": ["Bees make honey from nectar. " * 4]}}, "'metadata'"),
        (PAIR | {"input": "nan"}, "missing value"),
        (PAIR | {"input": "<noinput>"}, "missing value"),
        (PAIR | {"answer": "Yes<|eot_id|>"}, "special token"),
        (PAIR | {"answer": "Yes【4:0†source】"}, "citation"),
        (PAIR | {"question": "Hi\n\n###\n\n"}, "separator"),
        ({"text": "<|im_start|>user\nHi"}, "in a template"),
        ({"text": "### Human: Hi### Assistant: Yes"}, "in a template"),
        ({"text": "A task.\n\n### Instruction:\nHi\n\n### Response:\nYes"}, "in a template"),
    ],
)
def test_record_that_format_6_misread_is_listed(task, tmp_path, record, reason):  # noqa: F811
    texts, reasons = read_examples(task, path := write_records(tmp_path / "a.jsonl", record))
    assert texts == []
    assert reason in reasons["a.jsonl:1"]
    with use_text_format(TextFormat.PROSE):
        assert len(task.load_dataset(path)) == 1


@pytest.mark.parametrize(
    "record",
    [
        PAIR | {"id": 1, "ticketID": "a", "source": "wiki", "createdAt": "2024-01-02 10:00"},
        PAIR | {"tags": ["a"], "title": "How do I greet you?", "metadata": {"a": [1]}, "": 3},
        PAIR | {"images": [], "choices": None, "label": True, "url": "https://a.example/b"},
        PAIR | {"prompt_id": "a", "text": "<|user|>Hi</s>### Response: Yes", "Unnamed: 0": 1},
        PAIR | {"answer": ["Yes"], "reviewed_metadata": True, "score_metadata": 5},
        PAIR | {"notes_metadata": "Bees make honey from nectar. " * 4, "message_tree_id": 1},
        CONVERSATION | {"tools": "[]", "prompt": "Hi", "usage": {"total_tokens": 3}},
        extend_reply({"train": True, "masked": False, "eot": True, "name": "a", "timestamp": 1}),
        extend_reply({"role": "ChatGPT", "refusal": None, "finish_reason": "stop"}),
        create_conversation([{"type": "text", "content": "Hi"}], "Yes"),
        create_chatgpt_export(status="finished_successfully", metadata={"parent_id": "prompt"}),
    ],
)
def test_ordinary_record_is_used(task, tmp_path, record):  # noqa: F811
    assert read_examples(task, write_records(tmp_path / "a.jsonl", record)) == (EXPECTED, {})


@pytest.mark.parametrize(
    "record",
    [
        create_chatgpt_export(metadata={"attachments": [{"name": "a.pdf"}]}),
        create_chatgpt_export(metadata={"finish_details": {"type": "max_tokens"}}),
        create_chatgpt_export(recipient="python"),
        create_chatgpt_export(status="in_progress"),
        create_chatgpt_export() | {"gizmo_id": "g"},
        {"mapping": {"a": {"parent": "a"}}, "current_node": "a"},
    ],
)
def test_incomplete_chatgpt_conversation_is_listed(task, tmp_path, record):  # noqa: F811
    texts, reasons = read_examples(task, write_records(tmp_path / "a.jsonl", record))
    assert (texts, list(reasons)) == ([], ["a.jsonl:1"])


@pytest.mark.parametrize("mask", MASKS)
def test_masked_reply_is_only_context_and_stays_used(task, tmp_path, mask):  # noqa: F811
    path = write_records(tmp_path / "a.jsonl", extend_reply(mask, "More", "No"))
    ((text, target),), _ = read_examples(task, path)
    assert ("Yes" in text, target) == (True, "No<end>")
    with use_text_format(TextFormat.PROSE):
        earlier_ids = list_example_ids(task.load_dataset(path))
    assert len(resolve_aliases(task.load_dataset(path), earlier_ids)) == 1


@pytest.mark.parametrize("record", [CONVERSATION | {"images": ["a"]}, extend_reply(MASKS[0])])
def test_skipped_record_still_excludes_its_copy(task, tmp_path, record):  # noqa: F811
    exclusion = task.create_reader().read_contents(write_records(tmp_path / "a.jsonl", record))
    with DataSelection(review=Review((exclusion,))).activate():
        result = read_examples(task, write_records(tmp_path / "b.jsonl", CONVERSATION))
    assert result == ([], {"b.jsonl:1": SkipReason.REVIEWED})


@pytest.mark.parametrize(
    ("name", "content", "reason"),
    [
        ("a.csv", b"Hi,Yes\n", "not one of .jsonl"),
        ("a.txt", b"# Data\n{'prompt': 'Hi', 'completion': 'Yes'}\n", "not valid JSONL"),
        ("a.txt", b"{\\rtf1 Hi}", "RTF"),
        ("a.txt", b"Frage;Antwort\n" + b"Hi;Ja\n" * 5, "CSV or TSV"),
        ("a.txt", b"pregunta,respuesta\n" + b'Hola,"Si, claro,\nbien"\n' * 5, "CSV or TSV"),
        ("a.txt", b"pregunta, respuesta\n" + b'Hola, Si.\nY, "Si, claro"\n' * 3, "CSV or TSV"),
        ("a.txt", b"Datos\n\n" + b"Hola\tSi\n" * 5, "CSV or TSV"),
        ("a.txt", b"- role: user\n  content: Hi\n" * 4, "messenger"),
        ("a.txt", b"<!DOCTYPE html>Hi", "HTML"),
        ("a.parquet", b"PAR1\xff", "not one of .jsonl"),
        ("a.txt", b'"Prompt";"Completion"\r\nHi;Yes\r\n', "CSV or TSV"),
        ("a.txt", b"Title\nid\trole\tcontent\n1\tuser\tHi\n", "CSV or TSV"),
    ],
)
def test_table_is_not_plain_text(task, tmp_path, name, content, reason):  # noqa: F811
    (tmp_path / name).write_bytes(content)
    texts, reasons = read_examples(task, tmp_path / name)
    assert (texts, reason in reasons[name]) == ([], True)


def test_repeated_key_is_listed(task, tmp_path):  # noqa: F811
    (tmp_path / "a.jsonl").write_text('{"text": "One", "text": "Two"}\n{"text": "Ja", "label": 0}')
    texts, reasons = read_examples(task, tmp_path)
    assert (texts, "repeated" in reasons["a.jsonl:1"]) == ([("<s>Ja", "Ja")], True)


@pytest.mark.parametrize(
    "line", ["Oh river, run,", "We left;", "We ran, then slept.", "\tWe left.", "| a | b |"]
)
def test_punctuated_lines_are_no_table(task, tmp_path, line):  # noqa: F811
    (tmp_path / "a.txt").write_text(f"{line}\n" * 6)
    assert read_examples(task, tmp_path)[1] == {}


@pytest.mark.parametrize(
    ("prompt", "reply"), [("As JSON", '["A", "B"]'), ("Ann is 3", '{"age": 3}'), ("Hi", "[1] Yes")]
)
def test_structured_reply_is_used(task, tmp_path, prompt, reply):  # noqa: F811
    path = write_records(tmp_path / "a.jsonl", create_conversation(prompt, reply))
    assert [target for _, target in read_examples(task, path)[0]] == [f"{reply}<end>"]


@expect_failure("F2251: a short input in `source` looks like the name of a dataset")
def test_short_input_under_a_harmless_name_is_listed(task, tmp_path):  # noqa: F811
    record = {"question": "In French?", "source": "Good morning", "answer": "Bonjour"}
    path = write_records(tmp_path / "a.jsonl", record)
    assert read_examples(task, path)[0] == []


def test_misnamed_records_are_used(task, tmp_path):  # noqa: F811
    (tmp_path / "a.data").write_text(json.dumps(PAIR))
    assert read_examples(task, tmp_path / "a.data") == (EXPECTED, {})


@pytest.mark.parametrize(
    ("code", "text"),
    [
        ("{{ 'Direct' if '/no_think' in item.content }}", "Brief. /no_think"),
        ("{{ 'On' if 'thinking on' in item['content'] | lower }}", "Thinking ON"),
        ("{% set tag = '[END]' %}{{ item.content.split(tag)[1] }}", "A[END]B"),
        ("{{ 'A' if item.content.startswith(('<a>', '<b>')) }}", "<b>B"),
        ("{{ 'A' if item.content | replace('\\n\\n', '') != item.content }}", "A\n\nB"),
    ],
)
def test_text_that_the_template_interprets_is_skipped(tmp_path, code, text):
    template = (
        "{% for item in messages if 'role' in item and 'type' not in item.content %}"
        f"<s>{code}{{{{ item.content }}}}<end>{{% endfor %}}"
    )
    chat = import_chat(tmp_path, {"template": template}, max_length=64)[0].task
    records = (create_conversation(prompt, "Yes") for prompt in ("A role", text))
    texts, reasons = read_examples(chat, path := write_records(tmp_path / "a.jsonl", *records))
    assert (len(texts), "template interprets" in reasons["a.jsonl:2"]) == (1, True)
    with use_text_format(TextFormat.PROSE):
        assert len(chat.load_dataset(path)) == 2
