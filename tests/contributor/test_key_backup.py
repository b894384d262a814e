import asyncio
import base64
import contextlib
import os
import pty
import re
import shutil
import subprocess
import sys
import termios
import textwrap
import time
import unicodedata
from unittest.mock import AsyncMock

import pytest

from mirelay.cli import sessions
from mirelay.cli.sessions import Session
from mirelay.client.network_client import NetworkClient
from mirelay.contributor import moved_records
from mirelay.contributor.key_backup import KeyBackupError, decode_backup, encode_backup
from mirelay.contributor.moved_records import require_moved_decisions
from mirelay.contributor.requirements import Limits
from mirelay.contributor.selections import load_records
from mirelay.contributor.state import StateDirectory, StateError
from mirelay.protocol.commands import JoinQueue, SubmitTurn
from mirelay.protocol.signing import SigningKey
from mirelay.storage.keys import KeyFileError
from tests.contributor.network import run_network
from tests.contributor.selection_workspace import TASK
from tests.contributor.selection_workspace import workspace as workspace
from tests.support.commands import (
    get_error_message,
    run_mirelay,
    run_mirelay_json,
    run_mirelay_process,
)
from tests.support.contributor.key_backup import INVITE, restore_with_new_data
from tests.support.known_bugs import expect_failure
from tests.tasks.photo_files import write_photos

KEY = SigningKey(bytes(range(32)))
TEXT = encode_backup(KEY, INVITE)
PASSPHRASE = "four random words, Zoë"


@pytest.fixture(autouse=True)
def set_passphrase(monkeypatch):
    monkeypatch.setenv("MIRELAY_PASSPHRASE", PASSPHRASE)


@pytest.fixture
def state(tmp_path):
    directory = StateDirectory(tmp_path / "state")
    directory.initialize(INVITE)
    return directory


@pytest.fixture
def backup_path(state, tmp_path):
    path = tmp_path / "backup.txt"
    assert run_mirelay("key", "backup", "-o", path, "--directory", state.path).exit_code == 0
    return path


@pytest.mark.parametrize(
    "data",
    [
        TEXT.replace("\n", "\r\n").encode("utf-8-sig"),
        TEXT.encode("utf-16"),
        TEXT.lower().replace("--", "\N{EM DASH}").replace(" ", "\N{NO-BREAK SPACE}").encode(),
        f"Hello,\n\n{textwrap.indent(textwrap.fill(TEXT, 40), '> > ')}\n-- \nMina".encode(),
        (TEXT + textwrap.indent(TEXT, "> ")).encode(),
    ],
    ids=["bom-crlf", "utf-16", "autocorrected", "quoted-and-wrapped", "repeated-in-a-reply"],
)
def test_backup_survives_editors_and_mail(data):
    key, invite = decode_backup(data)
    assert (key.seed, invite) == (KEY.seed, INVITE)


def test_every_altered_or_missing_character_is_detected():
    start, end = TEXT.index("KEY-----") + len("KEY-----"), TEXT.index("\n-----END")
    for index in range(start, end - 1):  # The last character has padding bits.
        if TEXT[index] != "\n":
            for replacement in ("", "B" if TEXT[index] == "A" else "A"):
                with pytest.raises(KeyBackupError, match="truncated or altered"):
                    decode_backup((TEXT[:index] + replacement + TEXT[index + 1 :]).encode())


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("", "found 0"),
        (TEXT[: len(TEXT) // 2], "truncated"),
        (TEXT + encode_backup(SigningKey(bytes(32)), INVITE), "found 2"),
        (TEXT + " " * (1 << 20), "exceeds"),
    ],
    ids=["empty", "truncated", "two-keys", "oversized"],
)
def test_unusable_text_names_its_cause(text, message):
    with pytest.raises(KeyBackupError, match=message):
        decode_backup(text.encode())


def test_restore_creates_the_account_in_a_new_directory(state, backup_path, tmp_path):
    restored = StateDirectory(tmp_path / "other machine" / "state")
    for _ in range(2):
        run_mirelay_json("key", "restore", backup_path, "--directory", restored.path)
    assert (restored.load_key().seed, restored.load_invite()) == (state.load_key().seed, INVITE)
    assert (backup_path.stat().st_mode | restored.key_path.stat().st_mode) & 0o077 == 0


def test_neither_backup_nor_restore_overwrites_another_key(backup_path, tmp_path):
    other = StateDirectory(tmp_path / "other")
    other.initialize(INVITE)
    contents = other.key_path.read_bytes(), backup_path.read_bytes()
    option = ("--directory", other.path)
    assert "another account" in get_error_message("key", "restore", backup_path, *option)
    assert "exists" in get_error_message("key", "backup", "-o", backup_path, *option)
    assert (other.key_path.read_bytes(), backup_path.read_bytes()) == contents


@pytest.mark.parametrize("content", [b"", b"\xff{", None])
def test_damaged_or_missing_key_is_replaced_only_by_a_restore(state, backup_path, content):
    seed = state.load_key().seed
    state.key_path.unlink()
    if content is not None:
        state.key_path.write_bytes(content)
    with pytest.raises(KeyFileError, match="mirelay key restore"):
        state.initialize(INVITE)
    assert "key.json" in get_error_message("key", "backup", "--directory", state.path)

    run_mirelay_json("key", "restore", backup_path, "--directory", state.path)
    kept_contents = [path.read_bytes() for path in state.path.glob("key.damaged-*")]
    assert (state.load_key().seed, kept_contents) == (seed, [] if content is None else [content])


def test_backup_is_encrypted_with_the_passphrase(state, backup_path, tmp_path, monkeypatch):
    body = "".join(backup_path.read_text().split("-----")[2].split())
    content, seed = base64.b32decode(body + "=" * (-len(body) % 8)), state.load_key().seed
    assert seed not in content and seed.hex().encode() not in content

    arguments = ("key", "restore", backup_path, "--directory", tmp_path / "restored")
    monkeypatch.delenv("MIRELAY_PASSPHRASE")
    assert "MIRELAY_PASSPHRASE" in get_error_message(*arguments)
    monkeypatch.setenv("MIRELAY_PASSPHRASE", "another passphrase")
    assert "passphrase is wrong" in get_error_message(*arguments)
    monkeypatch.setenv("MIRELAY_PASSPHRASE", unicodedata.normalize("NFD", PASSPHRASE) + "\r\n")
    assert run_mirelay_json(*arguments)["account_id"] == state.load_key().public_key


def test_backup_without_a_terminal_is_unencrypted_only_on_request(state, tmp_path, monkeypatch):
    arguments = ("key", "backup", "-o", path := tmp_path / "backup.txt", "--directory", state.path)
    monkeypatch.setenv("MIRELAY_PASSPHRASE", "short")
    assert "at least 10" in get_error_message(*arguments)
    monkeypatch.delenv("MIRELAY_PASSPHRASE")
    assert ("MIRELAY_PASSPHRASE" in get_error_message(*arguments), path.exists()) == (True, False)
    assert run_mirelay(*arguments, "--unencrypted").exit_code == 0
    run_mirelay_json("key", "restore", path, "--directory", tmp_path / "restored")


def test_terminal_is_asked_for_the_passphrase_twice(state, tmp_path, monkeypatch):
    monkeypatch.delenv("MIRELAY_PASSPHRASE")
    primary, secondary = pty.openpty()
    command = (sys.executable, "-m", "mirelay", "key", "backup", "--directory", state.path)
    with (
        os.fdopen(primary, "r+b", buffering=0) as terminal,
        subprocess.Popen(
            command,
            stdin=secondary,
            stderr=secondary,
            stdout=subprocess.PIPE,
            start_new_session=True,
        ) as process,
    ):
        os.close(secondary)
        output = b""
        for prompt in (b"Passphrase", b"confirmation"):
            while prompt not in output:
                output += terminal.read(1000)
            while termios.tcgetattr(terminal)[3] & termios.ECHO:  # Earlier input is discarded.
                time.sleep(0.01)
            terminal.write(f"{PASSPHRASE}\n".encode())
        text = process.stdout.read()
    assert decode_backup(text, lambda: PASSPHRASE)[0].seed == state.load_key().seed


@pytest.mark.slow
async def test_restored_account_knows_its_used_examples(tmp_path):
    """F1750: otherwise it takes no turn."""

    async def restore_account(name, *options):
        arguments = ("key", "restore", tmp_path / "key.txt", "--directory", tmp_path / name)
        await asyncio.to_thread(run_mirelay, *arguments, *options)
        return StateDirectory(tmp_path / name)

    async def verify_contribution(directory):
        with directory.lock_device() as device:
            data_path = network.create_options().data_path
            await Session(device, data_path, None, Limits()).verify_contribution(None)

    async with run_network(tmp_path) as network:
        state = await network.create_account()
        (tmp_path / "key.txt").write_text(encode_backup(state.load_key(), state.load_invite()))
        await verify_contribution(await restore_account("before-any-turn"))
        await network.contribute(state)
        for name in ("copied", "new"):
            with pytest.raises(StateError, match=r"another machine.*used-examples.msgpack"):
                await verify_contribution(await restore_account(name))
        shutil.copy(state.used_examples_path, tmp_path / "copied")
        await verify_contribution(StateDirectory(tmp_path / "copied"))
        await verify_contribution(await restore_account("new", "--new-data"))


@pytest.mark.slow
@pytest.mark.parametrize("command", ["check", "contribute"])
async def test_restored_account_refuses_an_outdated_record(tmp_path, command):
    """F1750: an earlier `check` with a current record does not end that."""
    async with run_network(tmp_path) as network:
        state, restored = await network.create_account(), StateDirectory(tmp_path / "restored")
        restored.restore_key(state.load_key(), state.load_invite())
        await network.contribute(state)
        shutil.copy(state.used_examples_path, restored.path)
        with restored.lock_device() as device:
            session = Session(device, network.create_options().data_path, None, Limits())
            await session.verify_check()
            await network.contribute(state)
            with pytest.raises(StateError, match="turn 2 on another machine"):
                await (
                    session.verify_check()
                    if command == "check"
                    else session.verify_contribution(None)
                )


def test_key_restored_after_join_needs_the_old_records(state, tmp_path):
    """F2140: the user has joined with a new key first, and removed it."""
    (restored := StateDirectory(tmp_path / "restored")).initialize(state.load_invite())
    restored.key_path.unlink()
    restored.restore_key(state.load_key(), state.load_invite())
    with pytest.raises(StateError, match="no exclusions"):
        require_moved_decisions(restored)


async def start_session(network, state):
    with state.lock_device() as device:
        session = Session(device, network.create_options().data_path, None, Limits())
        await session.verify_contribution(None)


@pytest.mark.slow
async def test_state_directory_from_an_earlier_backup_refuses_its_outdated_record(tmp_path):
    """F1943: the backups are from before and after the first turn."""
    async with run_network(tmp_path) as network:
        state, backups = await network.create_account(), []
        for name in ("joined", "used"):
            backups.append(StateDirectory(shutil.copytree(state.path, tmp_path / name)))
            await network.contribute(state)
        await start_session(network, state)
        shutil.copy(backups[1].used_examples_path, state.path)
        for directory in (state, *backups):
            with pytest.raises(StateError, match=r"turn 2 from a later state.*--new-data"):
                await start_session(network, directory)


@pytest.mark.slow
@pytest.mark.parametrize("is_copy", [False, True])
async def test_two_machines_with_other_data_share_an_account(tmp_path, is_copy):
    async with run_network(tmp_path) as network:
        state, second = await network.create_account(), StateDirectory(tmp_path / "second")
        if is_copy:
            shutil.copytree(state.path, second.path)
        await network.contribute(state)
        await restore_with_new_data(state, second)
        for seed, directory in enumerate((second, state, second), 2):
            await start_session(network, directory)
            await network.contribute(directory, network.create_options(seed=seed))


@pytest.mark.slow
async def test_backup_from_after_a_restore_with_new_data_is_refused(tmp_path):
    async with run_network(tmp_path) as network:
        state, second = await network.create_account(), StateDirectory(tmp_path / "second")
        await restore_with_new_data(state, second)
        backup = StateDirectory(shutil.copytree(second.path, tmp_path / "backup"))
        await network.contribute(second)
        with pytest.raises(StateError, match="turn 1 from a later state"):
            await start_session(network, backup)


@pytest.mark.slow
async def test_record_that_returns_after_the_start_is_refused(tmp_path):
    async with run_network(tmp_path) as network:
        state = await network.create_account()
        await network.contribute(state)
        outdated_record = state.used_examples_path.read_bytes()
        await network.contribute(state)
        await start_session(network, state)
        state.used_examples_path.write_bytes(outdated_record)
        with contextlib.suppress(StateError):
            await network.contribute(state)
        assert len((await network.get_account(state)).turn_ids) == 2


@pytest.mark.slow
@pytest.mark.parametrize("has_ticket", [False, True])
async def test_unconfirmed_start_repeats_its_comparison(network, monkeypatch, has_ticket):
    """F1943: the start's view lacks the old machine's turn, as that of a lagging replica does."""
    state, restored = await network.create_account(), StateDirectory(network.directory / "restored")
    restored.restore_key(state.load_key(), state.load_invite())
    monkeypatch.setattr(sessions, "confirm_current_view", AsyncMock(side_effect=TimeoutError))
    with restored.lock_device() as device:
        session = Session(device, network.create_options().data_path, None, Limits())
        await session.verify_contribution(None)
        await network.contribute(state)
        if has_ticket:
            await network.client.submit_request(state.load_key(), JoinQueue(400))
        with pytest.raises(StateError, match="turn 1 on another machine"):
            await session.take_turns(1, None, allow_battery=True, as_json=True)
    assert restored.restore_marker_path.exists()
    assert (await network.get_account(state)).turn_ids == (1,)


@pytest.mark.slow
async def test_new_data_ends_without_a_reply_to_the_submission(network, monkeypatch):
    """F2227"""
    submit_request = NetworkClient.submit_request

    async def drop_submission_reply(client, key, request, **options):
        receipt = await submit_request(client, key, request, **options)
        if isinstance(request, SubmitTurn):
            await asyncio.Event().wait()
        return receipt

    await restore_with_new_data(state := await network.create_account(), state)
    monkeypatch.setattr(NetworkClient, "submit_request", drop_submission_reply)
    assert (await network.contribute(state))[0].submission is not None
    assert not state.new_data_marker_path.exists()


@pytest.mark.slow
async def test_record_that_returns_during_a_turn_is_refused(network):
    """F1943: the turn is withdrawn at no cost, and the next start is refused too."""

    async def restore_record():
        state.used_examples_path.write_bytes(outdated_record)

    await network.contribute(state := await network.create_account())
    outdated_record = state.used_examples_path.read_bytes()
    await network.contribute(state)
    with pytest.raises(StateError, match="replaced or deleted during this run"):
        await network.contribute(state, network.create_options(before_step=restore_record))
    turn = await network.wait_for_turn(3)
    assert (turn.submission, turn.settlement.reason_code) == (None, "withdrawn")
    with pytest.raises(StateError, match="turn 2 from a later state"):
        await start_session(network, state)


@pytest.mark.slow
@pytest.mark.parametrize(
    "max_count",
    [32, pytest.param(1, marks=expect_failure("F1943: the comparison of submissions has a limit"))],
)
async def test_outdated_record_is_refused_after_a_turn_of_another_machine(
    tmp_path, monkeypatch, max_count
):
    monkeypatch.setattr(moved_records, "_MAX_FOREIGN_SUBMISSION_COUNT", max_count)
    async with run_network(tmp_path) as network:
        state, second = await network.create_account(), StateDirectory(tmp_path / "second")
        backup = StateDirectory(shutil.copytree(state.path, tmp_path / "backup"))
        await network.contribute(state)
        await restore_with_new_data(state, second)
        await network.contribute(second, network.create_options(seed=2))
        (result,) = await asyncio.gather(start_session(network, backup), return_exceptions=True)
        assert isinstance(result, StateError)


@pytest.mark.parametrize("missing_kind", ["selection", "review", ""])
async def test_restored_account_needs_every_file_of_decisions(workspace, tmp_path, missing_kind):
    """F1750: that includes an account without turns. No command creates such a file meanwhile."""
    write_photos(workspace.root / "cat/Kids", [1])
    write_photos(workspace.root / "cat/All", [2])
    await workspace.exclude_album(b"cat/Kids")
    paths, workspace.state = (
        list(workspace.state.path.glob("*.json")),
        StateDirectory(tmp_path / "new"),
    )
    workspace.state.restore_key(KEY, INVITE)
    for path in paths:
        if not path.name.startswith(missing_kind):
            shutil.copy(path, workspace.state.path)
    for command, *options in (["check", "--exclude", "All"], ["review", "--no-browser"]):
        arguments = (command, workspace.root, *options, "--directory", workspace.state.path)
        exit_code, _, errors = await run_mirelay_process(*arguments)
        assert exit_code == 1 and re.search(f"no exclusions, and .*{missing_kind}-", errors), errors
    client = AsyncMock()
    client.get_genesis.return_value.task = TASK
    client.get_account_or_empty.return_value.turn_ids = ()
    with workspace.state.lock_device() as device:
        session = Session(device, workspace.root, None, Limits())
        with pytest.raises(StateError, match="no exclusions"):
            await session._require_moved_records(client)
        for path in paths:
            shutil.copy(path, workspace.state.path)
        await session._require_moved_records(client)
    assert set(workspace.list_labels()) == {"cat/All/2.jpg"}


async def test_account_without_decisions_moves_with_the_documented_files(network, tmp_path):
    state, restored = await network.create_account(), StateDirectory(tmp_path / "restored")
    with state.lock_device() as device:
        data_path = network.create_options().data_path
        await Session(device, data_path, None, Limits()).verify_contribution(None)
    restored.restore_key(state.load_key(), state.load_invite())
    with pytest.raises(StateError, match="no exclusions"):
        require_moved_decisions(restored)
    for path in state.path.glob("selection-*.json"):
        shutil.copy(path, restored.path)
    require_moved_decisions(restored)
    assert load_records(restored) == {}
