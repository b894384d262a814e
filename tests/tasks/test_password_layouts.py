"""A labelled password is found in wrapped text, in XML, and before its label (F1972)."""

import re

import pytest

from mirelay.tasks.text import secrets
from mirelay.tasks.text.formats import TextFormat, use_text_format
from mirelay.tasks.text.secrets import has_secret
from tests.support.known_bugs import expect_failure

TEMPLATES = [
    *("The wifi password is {}", "The password for the guest network is {} today."),
    *("Password (Gmail): {}", "**Password [old]:** `{}`", "My password on that site was {}."),
    *("<password>{}</password>", "<db:userPassword> {} </db:userPassword>"),
    *('<add key="DbPassword" value="{}"/>', '<property name="password">{}</property>'),
    *("I set the password as {}", "The password has been changed to {}.", "user: ann pass: {}"),
    *("Gmail pass: {}", "wifi pass: {}", "pass: {}"),
    *("{} is my password", 'I use "{}" as the wifi password.', "Das Passwort lautet {}"),
    # F2154
    *("DB_PASS={}", '"pass": "{}"', "**Pass:** {}", 'config["password"] = "{}"'),
    *("define('DB_PASSWORD', '{}');", "<b>Password:</b> {}", "| Password | {} |"),
    *("Password: ``` {} ```", "Password: ```text {} ```", 'password: str = "{}"'),
    *("__Password:__ {}", "- name: DB_PASSWORD value: {}", "<td>Password</td> <td>{}</td>"),
    *("<key>Password</key> <string>{}</string>", "'pass' => '{}'", "password := `{}`"),
    # F2194
    *("## Password {}", "<b>Password</b><br>{}", "Password: - {} (for the router)"),
    *('$dbpass = "{}";', 'dbPass: "{}"', 'source.setPassword("{}");', "[b]Password:[/b] {}"),
    *('password: Optional[str] = "{}"', "Password: ~~~ {} ~~~", "| pass | {} |"),
    # F2215
    *("## Wi-Fi password {}", "Password -------- {}", "**Password:** 1. {}", "Password 2: {}"),
    *("username/password: bob / {}", "Passwort für WLAN: {}", 'password1 = "{}"'),
    *('password: str | None = "{}"', 'let password: &str = "{}";', 'char password[] = "{}";'),
    *('string password = @"{}";', 'password <- "{}"', f"Password {'=' * 300} {{}}"),
    'password1 == "{}"',  # F2245
]


@pytest.mark.parametrize("separator", [" ", "\n", "\r\n", "\n    ", "\n> ", "\xa0"])
@pytest.mark.parametrize("template", TEMPLATES)
def test_password_is_found_with_any_whitespace(template, separator):
    for value in (
        "Zebra7Lake",
        "hunter2",
        "839201",
        "Zeb(ra)4821",
        "Zebra.4000x",
        "#Zebra41",
        "!Zebra43",
        *("$Zebra4000", "Zebra/4001", "Zebra4002=", "Zébra4003", "Zebra.Lake7", "%Ze|b:4"),
        "2024-summer",
    ):
        assert has_secret(template.replace(" ", separator).format(value)), value


@pytest.mark.parametrize("separator", ["\n", "\r\n", " ", "\t"])
@pytest.mark.parametrize("account", ["user: john.day", "ssid: Blue Mountain", "login: travel"])
def test_password_is_found_after_a_name_that_ends_like_a_ticket(account, separator):
    """F2051"""
    for value in ("Zebra4000!", "ZEBRA4000", "839201"):
        assert has_secret(f"{account}{separator}pass: {value}"), value
    assert has_secret(f"Travel{separator}pass: Zebra4000")


@pytest.mark.parametrize(
    "value", ["swordfish", "Sunshine!", "staple-horse-battery", "c2VjcmV0IQ=="]
)
def test_password_of_letters_is_found_in_xml(value):
    assert has_secret(f"<password>{value}</password>")


@pytest.mark.parametrize(
    "text",
    [
        *("The password is\nrequired.", "Password (optional): see below", "pass: true"),
        *("<password>${env.PASSWORD}</password>", "<password>password</password>"),
        *("Store the password as sha256 digest.", "Argon2id is the best password hash."),
        *("boarding pass: LH1234", "First pass: 120000 rows", "Ski pass = 2024AB17"),
        *("The password is public.", "The password is broken.", "That password is common."),
        *("**Boarding pass:** LH1234", "| Password | 2048-bit |", "| Password | required |"),
        *("Enter the password, step2a follows.", "| Password | 12-character minimum |"),
        *("first pass: 12 errors", "bypass: option1"),
        *("Convert the password to\nbytes(32)", "What is my password?"),
        *("| test_add | PASS | 1200ms |", "<td>Pass</td><td>2024-01-15T10</td>"),
        *("## Password policy", "setPassword(value1)", "renderPass: shadow2d"),
        *("Password: <your-key-1> here", "Password: (8-64 characters)", "Password: [optional]"),
        *("mysql -u root -p shop2024", "mysql -P33060", "mysql -p$SECRET1", "mkdir -p build2024"),
        *("docker run mysql -p3306:3306/tcp", "<h2>Password</h2><p>Choose a long one.</p>"),
        *("return password1 == password2", "mongo --version\nmkdir -p /data/db1"),  # F2245
        *(
            pytest.param(text, marks=expect_failure("F2245: the word can be a password"))
            for text in (
                "## Reset your password\n2FA-protected accounts need a code.",
                "Changing a password\n-------------------\nPython3 is required.",
            )
        ),
    ],
)
def test_prose_about_passwords_is_usable(text):
    assert not has_secret(text)


@pytest.mark.parametrize("tag", ["</td>", "</th>", "</dt>", "</key>", "</h2>", "<br>", "<br/>"])
def test_delimiter_is_not_also_markup(tag):
    """F2195: each repetition of a tag with both meanings doubled the time of a search."""
    assert re.fullmatch(secrets._DELIMITER, tag)
    assert not re.fullmatch(secrets._MARKUP, tag)
    assert not has_secret("password" + tag * 40)


@pytest.mark.parametrize(
    "template",
    [
        *("Password: <{}>", "Password: ({})", "Password: [{}]"),
        *(
            f'Password: <i id="{"a " * 50}">{{}}',
            "<h2>Password</h2><p>{}</p>",
            "mysql -u root -p{}",
            f'<td>Password</td><td style="{"a " * 500}">{{}}',
            "sshpass -p '{}' ssh host",
            "mkdir data && mongosh -u root -p {}",
        ),
    ],
)
def test_password_is_found_in_brackets_and_after_a_long_tag(template):
    assert has_secret(template.format("Zebra4000") + " for the router")


@pytest.mark.parametrize("text", ["<password>Zebra7Lake</password>", "Zebra7Lake is my password"])
def test_released_format_is_unchanged(text):
    with use_text_format(TextFormat.CREDENTIALS):
        assert not has_secret(text)
