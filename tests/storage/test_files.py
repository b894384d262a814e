import errno
import os
import signal
import stat
import subprocess
import sys
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from mirelay.storage import files


def test_atomic_write_syncs_the_file_before_and_the_directory_after_the_rename(
    tmp_path, monkeypatch
):
    path = tmp_path / "key"
    path.write_bytes(b"old")
    syncs = []

    def record_sync(descriptor):
        status = os.fstat(descriptor)
        syncs.append(
            ("directory" if stat.S_ISDIR(status.st_mode) else status.st_size, path.read_bytes())
        )

    monkeypatch.setattr(files, "fsync_file", record_sync)
    files.write_file_atomically(path, b"newer", mode=0o600)
    assert syncs == [(5, b"old"), ("directory", b"newer")]
    assert stat.S_IMODE(path.stat().st_mode) == 0o600


def test_failed_write_keeps_the_old_content(tmp_path, monkeypatch):
    def fail_sync(descriptor):
        raise OSError(errno.ENOSPC, "No space left on device")

    path = tmp_path / "key"
    path.write_bytes(b"old")
    monkeypatch.setattr(files, "fsync_file", fail_sync)
    with pytest.raises(OSError, match="No space"):
        files.write_file_atomically(path, b"new")
    assert list(tmp_path.iterdir()) == [path]
    assert path.read_bytes() == b"old"


def test_created_directories_are_synced_in_their_parents(tmp_path, monkeypatch):
    synced_paths = []
    monkeypatch.setattr(files, "fsync_directory", synced_paths.append)
    files.create_directory(tmp_path / "a" / "b")
    assert (tmp_path / "a" / "b").is_dir()
    assert synced_paths == [tmp_path, tmp_path / "a"]


def test_lock_is_exclusive_until_released(tmp_path):
    for _ in range(2):
        with (
            files.lock_directory(tmp_path),
            pytest.raises(files.DirectoryLockedError, match="in use by another process"),
            files.lock_directory(tmp_path),
        ):
            pass


def test_macos_uses_fsync_only_on_volumes_without_a_full_sync(monkeypatch):
    errors = [None, OSError(errno.ENOTSUP, "Not supported"), OSError(errno.EIO, "I/O error")]
    fsync = Mock()
    monkeypatch.setattr(files, "sys", SimpleNamespace(platform="darwin"))
    monkeypatch.setattr(files, "os", SimpleNamespace(fsync=fsync))
    monkeypatch.setattr(files, "fcntl", Mock(fcntl=Mock(side_effect=errors)))
    files.fsync_file(1)
    files.fsync_file(2)
    with pytest.raises(OSError, match="I/O error"):
        files.fsync_file(3)
    fsync.assert_called_once_with(2)


FORKING_PROGRAM = """
import os, pathlib, signal, sys
from mirelay.storage.files import lock_directory

with lock_directory(pathlib.Path(sys.argv[1])):
    if os.fork() == 0:
        print("forked", flush=True)
        sys.stdin.read()
        os._exit(0)
    signal.pause()
"""


@pytest.mark.skipif(sys.platform == "win32", reason="Windows has no fork")
def test_forked_child_neither_releases_nor_retains_the_lock(tmp_path):
    command = [sys.executable, "-c", FORKING_PROGRAM, tmp_path]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        try:
            assert process.stdout.readline() == b"forked\n"
            with pytest.raises(files.DirectoryLockedError), files.lock_directory(tmp_path):
                pass
        finally:
            process.kill()
        assert process.wait() == -signal.SIGKILL
        with files.lock_directory(tmp_path):  # The child runs until its stdin closes.
            pass
