"""Seeded property tests of the rule in `mirelay.tasks.text.edited_copies` (F2150 to F2153)."""

import json
import random
import textwrap
import tracemalloc

import numpy as np
import pytest
from msgspec.structs import replace

from mirelay.cli.data_selection import confirm_selection
from mirelay.contributor.decision_contents import refresh_selection
from mirelay.contributor.review.session import Decision
from mirelay.contributor.selections import get_record_key, load_selection, update_review
from mirelay.contributor.state import StateDirectory
from mirelay.tasks.data.selection import DataSelection, Exclusion, Review
from mirelay.tasks.text.edited_copies import compute_fingerprints, has_excluded_text
from tests.support.contributor.edited_copies import chat  # noqa: F401
from tests.support.contributor.exclusion_rule import draw_letters, list_excluded_items
from tests.support.contributor.review import list_keys, start_session
from tests.tasks.sequence_models import create_conversation, write_records

KINDS = ("file", "record", "prompt", "reply", "exchange")


def draw_excerpt(generator, text, length):
    return text[(start := generator.randint(0, len(text) - length)) : start + length]


def draw_cases(generator, text):
    """Yield items, and whether the exclusion of `text` must cover each."""

    def embed(excerpt, other_count):
        other = draw_letters(generator, other_count)
        # The digits keep a neighboring letter from extending the excerpt.
        return f"{other[: (index := generator.randint(0, other_count))]}0{excerpt}0{other[index:]}"

    length = generator.randint(60, min(len(text), generator.choice([100, 700, 3000])))
    excerpt = draw_excerpt(generator, text, length)
    yield excerpt, True
    if length > 62:  # Up to 30 letters of an excerpt have no window.
        yield embed(excerpt, length - 62), True
    if len(text) >= 780:
        yield embed(draw_excerpt(generator, text, 780), 3000), True
    if len(text) <= 3000:
        yield embed(text, 4000), True
    length = generator.randint(1, min(len(text) - 1, 749))
    for shared in (text[:length], text[-length:], draw_excerpt(generator, text, length)):
        yield embed(shared, length + generator.choice([0, 100, 2000])), False


def activate_exclusion(*texts):
    fingerprints = b"".join(compute_fingerprints([text.encode()]) for text in texts)
    exclusion = Exclusion(b"a.txt", frozenset(), fingerprints=fingerprints)
    return DataSelection(review=Review((exclusion,))).activate()


@pytest.mark.parametrize("length", [60, 61, 95, 200, 779, 1500, 1501, 50_000, 3_000_000])
def test_rule_holds_for_each_size(length):
    text = draw_letters(generator := random.Random(length), length)
    with activate_exclusion(text):
        for _ in range(100):
            for item, is_covered in draw_cases(generator, text):
                assert has_excluded_text(item.encode()) == is_covered, item


@pytest.mark.parametrize("length", [200, 780])
def test_quotation_is_found_across_chunks_of_a_long_item(length):
    generator = random.Random(0)
    text, other = draw_letters(generator, length + 5000 * (length > 200)), "0" * (1 << 18)
    with activate_exclusion(text):
        assert has_excluded_text((other[length // 2 :] + text[:length] + other).encode())


def test_edits_do_not_release_a_quotation_and_scattered_phrases_are_none():
    text = draw_letters(generator := random.Random(0), 20_000)
    edited = "0".join(text[start : start + 150] for start in range(0, 1500, 151))
    phrases = (text[start : start + 50] + "0" * 150 for start in range(0, len(text), 100))
    with activate_exclusion(text):
        assert has_excluded_text((draw_letters(generator, 9000) + edited).encode())
        assert not has_excluded_text("".join(phrases).encode())


def write_item(directory, name, kind, letters, generator):
    """Return its name in the review. Each item has other spaces and line breaks."""
    words = textwrap.wrap(letters, generator.randint(3, 9))
    text = textwrap.fill(" ".join(words), generator.randint(30, 80))
    if kind == "file":
        (directory / f"{name}.md").write_text(text)
        return f"{name}.md"
    messages = {
        "prompt": (text, "!"),
        "reply": ("?" * generator.randint(1, 9), text),
        "exchange": (text[: len(text) // 2], text[len(text) // 2 :]),
    }
    record = create_conversation(*messages[kind]) if kind in messages else {"text": text}
    write_records(directory / f"{name}.jsonl", record)
    return f"{name}.jsonl:1"


@pytest.fixture(scope="module")
def specification(chat):  # noqa: F811
    return chat


@pytest.mark.parametrize("decision", ["pattern", "item", "album"])
@pytest.mark.parametrize("excluded_kind", KINDS)
async def test_rule_holds_between_all_kinds(specification, tmp_path, excluded_kind, decision):
    generator = random.Random(excluded_kind + decision)
    (root := tmp_path / "data" / "omit").mkdir(parents=True)
    # The review shows only a conversation whose reply starts within `max_length` tokens.
    is_short = decision != "pattern" and excluded_kind in ("prompt", "exchange")
    text = draw_letters(generator, 60 if is_short else generator.choice([300, 2000]))
    name = write_item(root, "a", excluded_kind, text, generator)
    if decision == "pattern":
        (state := StateDirectory(tmp_path / "state")).path.mkdir()
        confirm_selection(state, specification, root.parent, exclude=["omit"])
    session = await start_session(tmp_path, specification)
    if decision == "item":
        session.apply_decision(Decision(excluded_keys={list_keys(session)[f"omit/{name}"]}))
    elif decision == "album":
        session.apply_decision(Decision(excluded_album=b"omit"))
    next(root.iterdir()).unlink()
    expected_names = set()
    for kind in KINDS:
        for index, (item, is_covered) in enumerate(draw_cases(generator, text)):
            name = write_item(root.parent, f"{kind}{index}", kind, item, generator)
            expected_names.update([name.encode()] * is_covered)
    assert list_excluded_items(specification, tmp_path) == expected_names


def test_only_an_excluded_file_excludes_a_system_prompt(specification, tmp_path):
    generator, root = random.Random(0), tmp_path / "data"
    root.mkdir()
    shared, private = draw_letters(generator, 900), draw_letters(generator, 200)
    (root / "omit.txt").write_text(private)
    for name, system in {"omit": shared, "a": shared, "b": private}.items():
        record = create_conversation(draw_letters(generator, 40), draw_letters(generator, 400))
        write_records(root / f"{name}.jsonl", record | {"system": system})
    (state := StateDirectory(tmp_path / "state")).path.mkdir()
    confirm_selection(state, specification, root, exclude=["omit.*"])
    refresh_selection(state, specification, root)
    assert list_excluded_items(specification, tmp_path) == {b"b.jsonl:1"}


@pytest.mark.parametrize("character", "\xa0\xab\u2014\u2019\u201c\u202f\u3000")
def test_typographic_character_does_not_count(character):
    """F2214"""
    words = textwrap.wrap(draw_letters(random.Random(0), 200), 8)
    for excluded, copy in ((" ", character), (character, " ")):
        with activate_exclusion(excluded.join(words)):
            assert has_excluded_text(copy.join(words).encode())


@pytest.mark.slow
def test_many_excluded_records_stay_small(tmp_path):
    """F2152: each of them took 1 kB in the file, and 40 kB in a contributor."""
    count, length = 100_000, 220
    letters = np.random.default_rng(0).integers(97, 123, (count, length), np.uint8)
    fingerprints = b"".join(compute_fingerprints([row.tobytes()]) for row in letters)
    review = Review((Exclusion(b"a.jsonl", frozenset(), fingerprints=fingerprints),))
    (state := StateDirectory(tmp_path / "state")).path.mkdir()
    update_review(state, get_record_key(tmp_path), lambda _: review)
    assert sum(path.stat().st_size for path in state.path.iterdir()) < count * length
    tracemalloc.start()
    try:
        with load_selection(state, tmp_path).activate():
            assert all(has_excluded_text(row[7:67].tobytes()) for row in letters[::1000])
            assert not any(has_excluded_text(row[::-1].tobytes()) for row in letters[::1000])
        assert tracemalloc.get_traced_memory()[1] < 4 * count * length
    finally:
        tracemalloc.stop()


@pytest.mark.parametrize("kind", ["utf-16", "cp1252", "tools", "weight", "no reply", "last prompt"])
def test_exclusion_of_an_unusable_item_covers_its_usable_copy(specification, tmp_path, kind):
    """F2155"""
    generator, root = random.Random(0), tmp_path / "data"
    root.mkdir()
    text, system = "é" + draw_letters(generator, 400), draw_letters(generator, 900)
    record = create_conversation("Go", text) | {"system": system}
    records = {
        "tools": record | {"tools": [{"name": "search"}]},
        "weight": record | {"weight": 0},
        "last prompt": create_conversation("Go", "Yes", text) | {"system": system},  # F2178
        "no reply": {
            "messages": [{"role": "system", "content": system}, {"role": "user", "content": text}]
        },
    }
    if kind in records:
        write_records(root / "omit.jsonl", records[kind])
    else:
        (root / "omit.txt").write_text(text, kind)
    write_item(root, "copy", "file", text, generator)
    write_records(root / "other.jsonl", create_conversation("Hi", "Yes") | {"system": system})
    (state := StateDirectory(tmp_path / "state")).path.mkdir()
    confirm_selection(state, specification, root, exclude=["omit.*"])
    refresh_selection(state, specification, root)
    assert list_excluded_items(specification, tmp_path) == {b"copy.md"}


@pytest.mark.parametrize("kind", ["utf-16", "escaped", "last record"])
def test_exclusion_of_an_undecodable_file_covers_its_usable_copy(specification, tmp_path, kind):
    generator, root = random.Random(0), tmp_path / "data"
    root.mkdir()
    text = "".join(chr(0x430 + generator.randrange(32)) for _ in range(400))
    record = json.dumps({"text": text}, ensure_ascii=kind == "escaped")[:-2]
    if kind == "utf-16":
        (root / "omit.txt").write_text(text, kind)
    else:
        first = json.dumps({"text": draw_letters(generator, 400)}) + "\n"
        (root / "omit.jsonl").write_text(first * (kind == "last record") + record)
    write_item(root, "copy", "file", text, generator)
    (state := StateDirectory(tmp_path / "state")).path.mkdir()
    confirm_selection(state, specification, root, exclude=["omit.*"])
    with refresh_selection(state, specification, root).activate():
        assert has_excluded_text(text.encode())


@pytest.mark.parametrize("name", ["omit.txt", "omit.old"])
@pytest.mark.parametrize("task_name", ["chat", "next-byte"])
@pytest.mark.parametrize(
    ("encoding", "alphabet"),
    [
        *((name, "абвгдежзиклмн ") for name in ("cp1251", "koi8-r", "utf-16-le", "utf-32")),
        *(("cp1252", "abcdeéèçœ "), ("cp1250", "abcdeąłśż "), ("mac-roman", "abcdeéèç ")),
        *(
            ("shift-jis", "あいうえお日本語表"),
            ("gbk", "我们的日记很长"),
            ("euc-kr", "가나다라마 "),
        ),
    ],
)
def test_exclusion_in_another_encoding_covers_only_its_copy(
    specification, tmp_path, encoding, alphabet, task_name, name
):
    """F2155"""
    generator, root = random.Random(0), tmp_path / "data"
    root.mkdir()
    text, other = ("".join(generator.choices(alphabet, k=400)) for _ in range(2))
    (root / name).write_text(text, encoding)
    (state := StateDirectory(tmp_path / "state")).path.mkdir()
    task = replace(specification, name=task_name)
    confirm_selection(state, task, root, exclude=[name])
    with refresh_selection(state, task, root).activate():
        for item in (text, text[50:150], f"{text} \N{GRINNING FACE}"):
            assert has_excluded_text(item.encode())
        for item in (other, text[:100] + other, text[:100] + "\N{GRINNING FACE}" * 400):
            assert not has_excluded_text(item.encode())
