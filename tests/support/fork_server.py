"""Forks commands from a process that has imported their modules (journal/test-time.md)."""

import gc
import multiprocessing.connection
import os
import signal
import subprocess
import sys
import threading
from contextlib import suppress

from mirelay.cli.main import main
from mirelay.simulation.cluster.processes import ProcessGroup

_REPLICA_COMMAND = [sys.executable, "-m", "mirelay", "replica"]
_CONTEXT = multiprocessing.get_context("forkserver")
_CONTEXT.set_forkserver_preload(["mirelay.cli.replica", __name__])
# An exit code arrives once through a pipe, and both `start` and `exitcode` read that pipe.
_EXIT_CODE_LOCK = threading.Lock()


class ForkingProcessGroup(ProcessGroup):
    """Only `mirelay replica` is forked. Any other command starts a new interpreter."""

    def start_process(self, command, log_path, environment=None):
        if list(command[:4]) != _REPLICA_COMMAND:
            return super().start_process(command, log_path, environment)
        log_path.parent.mkdir(parents=True, exist_ok=True)
        log_path.touch()
        environment = {**os.environ, **(environment or {})}
        child = ForkedProcess(command[3:], (log_path, log_path), environment, self._watchdog.pid)
        self._children.append(child)
        return child


class ForkedProcess:
    """The interface of `subprocess.Popen`, for a child of the fork server."""

    def __init__(self, arguments, output_paths, environment, process_group_id):
        self.args = arguments
        self._process = _CONTEXT.Process(
            target=_run_command, args=(arguments, output_paths, environment, process_group_id)
        )
        with _EXIT_CODE_LOCK:
            self._process.start()
        self.pid = self._process.pid

    def poll(self):
        with _EXIT_CODE_LOCK:
            return self._process.exitcode

    returncode = property(poll)

    def wait(self, timeout=None):
        if not multiprocessing.connection.wait([self._process.sentinel], timeout):
            raise subprocess.TimeoutExpired(self.args, timeout)
        return self.poll()

    def send_signal(self, signal_number):
        if self.poll() is None:
            with suppress(ProcessLookupError):
                os.kill(self.pid, signal_number)

    def terminate(self):
        self.send_signal(signal.SIGTERM)

    def kill(self):
        self.send_signal(signal.SIGKILL)


def _run_command(arguments, output_paths, environment, process_group_id):
    gc.freeze()  # A collection would copy every page that the fork shares.
    os.setpgid(0, process_group_id)
    os.environ.clear()
    os.environ.update(environment)
    for stream, path in zip((sys.stdout, sys.stderr), output_paths, strict=True):
        with path.open("ab") as file:
            os.dup2(file.fileno(), stream.fileno())
    main(arguments, prog_name="mirelay")
