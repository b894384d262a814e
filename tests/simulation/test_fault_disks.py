"""The launcher and the power loss model, on a program that writes files and a real log."""

import random
import subprocess
import sys
import time

import pytest

from mirelay.consensus.log_store import SqliteLogStore
from mirelay.simulation.faults import disks
from mirelay.simulation.faults.nodes import Node
from mirelay.simulation.faults.settings import NodeRole

CONTENT = b"x" * 1000
PROGRAM = """
import os, sys, tempfile, time
from pathlib import Path
from mirelay.consensus.log import create_genesis_write
from mirelay.consensus.log_store import SqliteLogStore
from mirelay.storage.files import write_file_atomically

root = Path(sys.argv[1])
log = SqliteLogStore(root / "log.sqlite")
for line in sys.stdin:
    try:
        print(eval(line), flush=True)
    except OSError as error:
        print(error.strerror, flush=True)
"""


@pytest.fixture
def node(tmp_path):
    (tmp_path / "program.py").write_text(PROGRAM)

    def spawn(command):
        pipe = subprocess.PIPE
        return subprocess.Popen(command, cwd=tmp_path, stdin=pipe, stdout=pipe, bufsize=0)

    command = [sys.executable, "-m", "program", str(tmp_path / "data")]
    node = Node(NodeRole.REPLICA, 0, command, spawn, tmp_path / "data", tmp_path, tmp_path / "log")
    node.start_if_due()
    with node.process:
        evaluate_expression(node, "None")
        yield node
        node.kill_process()


def evaluate_expression(node, expression):
    node.process.stdin.write(f"{expression}\n".encode())
    return node.process.stdout.readline().decode().strip()


def cut_power(node, seed=0):
    node.kill_process()
    return disks.drop_unsynced_writes(
        node.data_directory, node.journal, node.control.is_commit_pending, random.Random(seed)
    )


@pytest.mark.parametrize("seed", range(3))
def test_power_loss_keeps_exactly_what_was_synced(node, seed):
    evaluate_expression(node, f"write_file_atomically(root / 'synced', {CONTENT})")
    evaluate_expression(node, f"(root / 'unsynced').write_bytes({CONTENT})")

    assert cut_power(node, seed) == 1

    assert (node.data_directory / "synced").read_bytes() == CONTENT
    path = node.data_directory / "unsynced"
    assert not path.exists() or path.read_bytes() != CONTENT


@pytest.mark.parametrize(("is_blocked", "expected_index"), [(False, 1), (True, 0)])
def test_power_loss_tears_only_a_commit_that_has_not_returned(node, is_blocked, expected_index):
    expression = "log.write(create_genesis_write(b'payload'))"
    node.control.is_sync_blocked = is_blocked
    if is_blocked:
        node.process.stdin.write(f"{expression}\n".encode())
        while not node.control.blocked_sync_count:
            time.sleep(0.01)
    else:
        evaluate_expression(node, expression)

    assert cut_power(node) == is_blocked

    log = SqliteLogStore(node.data_directory / "log.sqlite")
    assert (log.get_last_index(), log.was_damaged) == (expected_index, False)
    log.close()


def test_launcher_fails_fsync_in_the_data_directory_only(node):
    node.control.is_fsync_failing = True
    assert "No space" in evaluate_expression(node, "write_file_atomically(root / 'a', b'')")
    assert evaluate_expression(node, "write_file_atomically(root.parent / 'a', b'')") == "None"
    assert node.control.failed_fsync_count == 1


def test_launcher_shifts_the_wall_clock(node):
    node.control.clock_offset_s = -7200
    assert float(evaluate_expression(node, "time.time()")) <= time.time() - 7200
    assert node.control.shifted_read_count == 1


def test_flip_changes_the_requested_number_of_bits(tmp_path):
    path = tmp_path / "file"
    path.write_bytes(bytes(100))
    assert disks.flip_bits(path, 7, random.Random(0))
    assert int.from_bytes(path.read_bytes()).bit_count() == 7
    assert not disks.flip_bits(tmp_path / "missing", 7, random.Random(0))


def test_file_without_a_name_can_be_synced(node):
    """The self-test of a validator does that after a full disk."""
    expression = "os.fsync((file := tempfile.TemporaryFile(dir=root)).fileno())"
    assert evaluate_expression(node, expression) == "None"
