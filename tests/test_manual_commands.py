"""The real parser accepts each `mirelay` command of the manual, so none exits with 2 for its usage.

No command runs, and no path needs to exist.
"""

import re
import shlex
from pathlib import Path

import click
import pytest

from mirelay.cli.main import main

ROOT = Path(__file__).parents[1]
PAGES = [ROOT / "README.md", *ROOT.glob("docs/*.md"), *ROOT.glob("examples/**/*.md")]
ROOT_COMMAND_NAMES = "|".join(main.list_commands(click.Context(main)))
# In a shell line: at its start, or after `$(`, a separator or a keyword.
SHELL_COMMAND = re.compile(r"(?:^|\$\(|[;&|]|\bdo |\buntil )\s*(?=mirelay (.*))")
COMMAND_END = re.compile(r"\s(?:#|\d?>|<|&|\|)|;")
PLACEHOLDER = re.compile(r"[A-Z][A-Z_]*")


def replace_placeholder(word):
    if word == "WHEEL_URL":
        return "https://example.org/mirelay.whl"
    return "1" if PLACEHOLDER.fullmatch(word) else word


def split_arguments(text):
    """A placeholder such as VERSION, and a command substitution, become a valid value."""
    text = re.sub(r"\$\(.*?\)", "1", text)
    text = COMMAND_END.split(re.sub(r'\)".*', "", text))[0]
    return [replace_placeholder(word) for word in shlex.split(text)]


def list_complete_commands(page):
    """They are in code blocks, and in the first column under a heading `mirelay GROUP ...`."""
    lines = re.findall(r"^ {4,}(.*)", page.replace("\\\n", " "), re.M)
    for block in re.findall(r"^```(?:sh|bash|shell)?\n(.*?)^```|^```.*?^```", page, re.M | re.S):
        lines += block.replace("\\\n", " ").splitlines()
    commands = [command for line in lines for command in SHELL_COMMAND.findall(line)]
    for group, rows in re.findall(r"^\| `mirelay (\w+) \.\.\.`.*\n((?:\|.*\n)+)", page, re.M):
        for cell in re.findall(r"^\|(.*?)\|", rows, re.M):
            commands += [f"{group} {command}" for command in re.findall("`(.*?)`", cell)]
    return commands


def list_inline_commands(page):
    """Prose may omit `mirelay`."""
    return re.findall(rf"`(?:mirelay |(?=(?:{ROOT_COMMAND_NAMES}) ))([^`\n]*[^`.\n])`", page)


def parse_command(text, *, is_inline):
    """Inline code without a positional argument only names a command and some of its options."""
    command, context, arguments = main, click.Context(main), split_arguments(text)
    while isinstance(command, click.Group) and arguments and not arguments[0].startswith("-"):
        name, command, arguments = command.resolve_command(context, arguments)
        context = click.Context(command, context, name)
    if is_inline and (not arguments or arguments[0].startswith("-")):
        options = {name for parameter in command.get_params(context) for name in parameter.opts}
        for argument in arguments:
            if argument.startswith("-") and argument not in options:
                raise click.NoSuchOption(argument)
    else:
        command.make_context(context.info_name, arguments, context.parent)


def list_usage_errors(page):
    errors = []
    for is_inline, list_commands in ((False, list_complete_commands), (True, list_inline_commands)):
        for text in list_commands(page):
            try:
                parse_command(text, is_inline=is_inline)
            except click.UsageError as error:
                errors.append(f"{text}: {error.format_message()}")
    return errors


@pytest.fixture(autouse=True)
def accept_paths_and_prompts(monkeypatch):
    monkeypatch.setattr(click.Option, "prompt_for_value", lambda *_: True)
    for parameter_type in (click.Path, click.File):
        monkeypatch.setattr(parameter_type, "convert", lambda self, value, *_: Path(value))


@pytest.mark.parametrize("path", sorted(PAGES), ids=lambda path: str(path.relative_to(ROOT)))
def test_parser_accepts_the_commands_of_page(path):
    assert list_usage_errors(path.read_text()) == []


@pytest.mark.parametrize(
    "page",
    [
        "    mirelay network undo 17  # No explanation.",
        "    mirelay network \\\n        revert 17",
        "    for index in 0 1; do mirelay replica & done",
        "    until mirelay network state > /dev/null; do sleep 1; done",
        '    mirelay join "$(mirelay network link --sponsor many)"',
        '    mirelay model export --invite "$(mirelay network invite)" --unknown',
        "Run `mirelay network set deposit=800`.",
        "Run `network recalibrate`.",
        "Add `backup create --online`.",
        "| `mirelay network ...` | Effect |\n|---|---|\n| `pause`, `close` | |\n",
        "```toml\nkey = 1\n```\nmirelay is prose.\n```sh\nmirelay withdraw all\n```",
    ],
)
def test_wrong_command_is_detected(page):
    assert len(list_usage_errors(page)) == 1
