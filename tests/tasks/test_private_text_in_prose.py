"""Each credential and personal number is found in every context (F1136, F1739, F1740)."""

import itertools
import random
import re
import string
import urllib.parse

import pytest

from mirelay.tasks.text.dataset import load_text
from mirelay.tasks.text.files import list_skipped_text
from mirelay.tasks.text.personal_data import (
    PARAGRAPH_SKIP_REASON,
    has_personal_data,
    remove_personal_data,
)
from mirelay.tasks.text.secrets import has_secret
from tests.tasks.planted_secrets import BASE62, create_secrets

SEEDS = range(3)
MARKS = [*string.punctuation, *"…“”‘’«»—–。，、：；！？（）「」中", "...", "--", "**", "__"]  # noqa: RUF001
CONTEXTS = [
    *(("I tried ", f"{mark} It fails.") for mark in MARKS),
    *((f"Look {mark}", " and see.") for mark in MARKS),
    *((f"Use {mark}", f"{mark} there.") for mark in MARKS),
    *(("Write to...", "...or not"), ("Mine.......", ""), ("- [link](", ")"), ("|a|", "|b|")),
    *(("<b>", "</b>"), ("GET https://shop.invalid/v1?k=", "&q=1"), ("https://a.invalid/", "/b")),
    *(("请使用", "谢谢"), ("これは", "です"), ("line\\n", "\\nline"), ("Use&nbsp;", "&nbsp;now")),
]
SEPARATORS = [
    *("", " ", "  ", "-", " - ", ".", ". ", "/", " / ", ", ", "_", "·", " · ", "\n", "-\n", "\t"),
    *("\u2013", " \u2014 ", "\u2212", "\u30fc", "\u00a0", "\u2009", "\u200b", "\\-", "%20", "+"),
]
UNLABELLED_TOKENS = ("GitHub", "GitLab", "npm", "Google", "OpenAI", "Anthropic", "Hugging Face")


def list_tokens(seed):
    texts = create_secrets(seed)["tokens"]
    names = (*UNLABELLED_TOKENS, "Slack", "Stripe", "SendGrid", "JWT")
    groq_token = "gsk_" + "".join(random.Random(seed).choices(BASE62, k=52))
    return [groq_token, *(max(texts[name].split(), key=len) for name in names)]


def list_misses(recognize, values):
    texts = (before + value + after for value in values for before, after in CONTEXTS)
    return [text for text in texts if not recognize(text)]


@pytest.mark.parametrize("seed", SEEDS)
def test_token_is_found_beside_each_mark(seed):
    assert list_misses(has_secret, list_tokens(seed)) == []


@pytest.mark.parametrize("seed", SEEDS)
def test_escaped_token_is_found(seed):
    for token in list_tokens(seed):
        assert has_secret(re.sub("([_.-])", r"\\\1", f"I use {token}."))
        assert has_secret("https://a.invalid/?next=" + urllib.parse.quote(f"/v1?k={token}&q=1"))


@pytest.mark.parametrize("seed", SEEDS)
def test_labelled_secret_is_found_beside_each_mark(seed):
    secrets = create_secrets(seed)
    values = [
        *(secrets["tokens"][name] for name in ("variable", "JSON", "bearer", "note", "AWS")),
        *(secrets["passwords"][name] for name in ("note", "sentence", "German", "Chinese", "URL")),
    ]
    assert list_misses(has_secret, values) == []


@pytest.mark.parametrize(
    "text",
    [
        "Password: purple horse battery staple",
        'My password is "purple horse battery staple", if you need it.',
        "The passphrase is purple horse battery staple and it works.",
        *("password tulip4812", "wifi password - tulip4812", "Password\ntulip4812"),
        *("The password is now tulip4812.", "passcode 481263", "我的密码是tulipfield"),
        "machine shop.invalid login maria password tulipfield",
        *("PASSWORD=tulipfield", "password = tulipfield", 'password = "tulipfield"'),
        *(
            "https://a.invalid/?password=tulipfield&user=maria",
            '{"password": "tulipfield", "a": 1}',
        ),
        *(
            "Password: tulipfield.",
            "The password is tulipfield. Try it.",
            "pw: tulipfield, user: a",
        ),
        "name,url,username,password\nshop,https://shop.invalid,maria,tulipfield",
        '"Site";"Password";"Note"\n"shop";"tulipfield";""',
        "Password\tSite\ntulipfield\tshop",
    ],
)
def test_labelled_password_is_found(text):
    assert has_secret(f"Notes\n\n{text}\nCall Anna\n")


@pytest.mark.parametrize(
    "text",
    [
        *("Your password is incorrect.", "The password was changed.", "Use a password manager."),
        *("password: the password of the user", "connect(user=user, password=password)"),
        *("Enter your name, password, and address,\nthen wait, please.", "The key is patience."),
    ],
)
def test_prose_about_passwords_is_usable(text):
    assert not has_secret(text)


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("separator", SEPARATORS)
def test_number_is_found_with_each_separator(seed, separator):
    generator = random.Random(seed)
    shapes = ("4## 555 01##", "+49 171 39200##", "0171 39200##", "079 555 01 ##", "090 1234 56##")
    shapes += ("4111 1111 1111 1111", "3782 822463 10005", "4 1 5 5 5 5 0 1 # #")
    values = [
        re.sub("#", lambda _: str(generator.randrange(10)), shape).replace(" ", separator)
        for shape in shapes
    ]
    contexts = generator.sample(CONTEXTS, 12)
    texts = [start + item + end for item, (start, end) in itertools.product(values, contexts)]
    assert [text for text in texts if not has_personal_data(text)] == []


def test_address_and_account_are_found_beside_each_mark():
    values = ("anna@example.org", r"anna\@example.org", "anna%40example.org", "anna[at]example.org")
    values += ("DE89370400440532013000", "GB82WEST12345698765432", "NL91 ABNA 0417 1643 00")
    assert list_misses(has_personal_data, values) == []


@pytest.mark.parametrize(
    "value",
    [
        *("555-0112", "611 1234", "22 12 34", "+298 211234", "+290 51234", "Tel. 51234"),
        *("my number is 4012", "call me on 312345", "电话：71234", "tel01713920012"),  # noqa: RUF001
        "一三一二三四五六七八九",
    ],
)
def test_short_or_attached_number_is_found(value):
    assert has_personal_data(f"Please note: {value}. Thanks!")


@pytest.mark.parametrize(
    "value",
    [
        *("[3, 1, 4, 1, 5, 9, 2, 6, 5, 3]", "10, 20, 30, 40, 50", "1998, 2004, 2011", "500-1000"),
        *("1 0 1 1 0 0 1 0 1 1", "10:30 - 11:45", "March 15, 2024", "+3.14159", "$1,250,000.50"),
        "a phone from 2019",
    ],
)
def test_ordinary_numbers_are_usable(value):
    assert not has_personal_data(f"Please note: {value}. Thanks!")


def test_file_without_empty_lines_loses_only_nearby_lines():
    lines = [f"Line {index} of a long text.\n" for index in range(200)]
    text = "".join([*lines[:100], "Call 415-555-\n", "0112 today.\n", *lines[100:]])
    assert remove_personal_data(text) == "".join(lines[:99] + lines[100:])


def test_next_byte_skips_and_lists_personal_data(tmp_path):
    (tmp_path / "a.txt").write_text(f"Write to anna@example.org.\n\n{'a' * 64}")
    dataset = load_text(tmp_path, 64)
    assert dataset.get_byte_sequences(slice(None)).tobytes() == b"a" * 64
    assert list_skipped_text(tmp_path) == [(b"a.txt", PARAGRAPH_SKIP_REASON)]
