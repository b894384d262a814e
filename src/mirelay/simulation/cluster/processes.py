"""Child processes that never outlive their parent, and loopback ports for them."""

import errno
import os
import random
import signal
import socket
import subprocess
import time
from collections.abc import Iterator, Mapping, Sequence
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import Self

from mirelay.operator.configuration.specification import LOOPBACK_HOST

# Below the ephemeral range, which some hosts start at 16,384, so that no connection takes the
# port of a stopped server.
_PORT_RANGE = range(10_000, 16_000)
_STOP_TIMEOUT_SECONDS = 5.0
# The kernel sends SIGHUP to an orphaned process group that has a stopped member.
_WATCHDOG_SCRIPT = "trap '' HUP; read -r line; kill -s KILL 0"


@contextmanager
def reserve_ports(port_count: int) -> Iterator[list[int]]:
    """Yield free loopback TCP ports that no other caller receives until the block ends.

    The reservation is a UDP socket with the same number. It leaves the TCP port available to
    the server, across restarts too, and the kernel releases it when this process exits.
    """
    with ExitStack() as stack:
        ports: list[int] = []
        for port in random.SystemRandom().sample(_PORT_RANGE, len(_PORT_RANGE)):
            if len(ports) == port_count:
                break
            try:
                stack.enter_context(_bind_socket(socket.SOCK_DGRAM, port))
                with _bind_socket(socket.SOCK_STREAM, port):
                    ports.append(port)
            except OSError as error:
                if error.errno != errno.EADDRINUSE:
                    raise
        if len(ports) < port_count:
            raise OSError(f"Only {len(ports)} of port_count={port_count} ports are free.")
        yield ports


@contextmanager
def _bind_socket(kind: socket.SocketKind, port: int) -> Iterator[None]:
    with socket.socket(socket.AF_INET, kind) as bound_socket:
        bound_socket.bind((LOOPBACK_HOST, port))
        yield


class ProcessGroup:
    """Starts children in a new process group, and ends that group and nothing else.

    The group's leader is a watchdog that blocks on a pipe from this process. The kernel closes
    the pipe however this process ends, SIGKILL included, and the watchdog then kills the group.
    """

    def __init__(self) -> None:
        self._watchdog = subprocess.Popen(
            ["/bin/sh", "-c", _WATCHDOG_SCRIPT], stdin=subprocess.PIPE, process_group=0
        )
        self._children: list[subprocess.Popen[bytes]] = []

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def start_process(
        self, command: Sequence[str], log_path: Path, environment: Mapping[str, str] | None = None
    ) -> subprocess.Popen[bytes]:
        """Append the child's output to `log_path`. `environment` extends the inherited one."""
        log_path.parent.mkdir(parents=True, exist_ok=True)
        with log_path.open("ab") as log_file:
            child = subprocess.Popen(
                command,
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=subprocess.STDOUT,
                env={**os.environ, **(environment or {})},
                process_group=self._watchdog.pid,
            )
        self._children.append(child)
        return child

    def close(self) -> None:
        """Send SIGTERM to every child, and SIGKILL to those that exceed the stop timeout."""
        try:
            for child in self._children:
                child.terminate()
                child.send_signal(signal.SIGCONT)  # A stopped process handles no SIGTERM.
            deadline = time.monotonic() + _STOP_TIMEOUT_SECONDS
            for child in self._children:
                with suppress(subprocess.TimeoutExpired):
                    child.wait(max(0.0, deadline - time.monotonic()))
        finally:
            if self._watchdog.returncode is None:
                self._watchdog.communicate()
            for child in self._children:
                child.kill()
                child.wait()
