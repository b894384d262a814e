"""Registers a command with systemd, launchd or Task Scheduler, without administrator rights.

Each manager starts the command at login, and again whenever it exits.
"""

import getpass
import os
import plistlib
import subprocess
import sys
from abc import ABC, abstractmethod
from pathlib import Path
from xml.sax.saxutils import escape

import platformdirs
from blake3 import blake3

from mirelay.storage.files import write_file_atomically

_RESTART_DELAY_S = 10
_STOP_TIMEOUT_S = 120  # A finished result first waits for its slot.

_SYSTEMD_UNIT = """\
[Unit]
Description=Mirelay contributor
StartLimitIntervalSec=0

[Service]
Type=exec
ExecStart=:{command}
Restart=always
RestartSec={restart_delay_s}
TimeoutStopSec={stop_timeout_s}
KillMode=mixed
SuccessExitStatus=143
Nice=19
CPUWeight=1
IOSchedulingPriority=7

[Install]
WantedBy=default.target
"""
# The service itself checks the battery, so that it can finish a running turn.
_SCHEDULED_TASK = """\
<?xml version="1.0" encoding="UTF-16"?>
<Task version="1.2" xmlns="http://schemas.microsoft.com/windows/2004/02/mit/task">
  <Triggers>
    <TimeTrigger>
      <Repetition><Interval>PT1M</Interval></Repetition>
      <StartBoundary>2020-01-01T00:00:00</StartBoundary>
    </TimeTrigger>
  </Triggers>
  <Principals>
    <Principal id="Author">
      <UserId>{user}</UserId>
      <LogonType>InteractiveToken</LogonType>
    </Principal>
  </Principals>
  <Settings>
    <MultipleInstancesPolicy>IgnoreNew</MultipleInstancesPolicy>
    <DisallowStartIfOnBatteries>false</DisallowStartIfOnBatteries>
    <StopIfGoingOnBatteries>false</StopIfGoingOnBatteries>
    <ExecutionTimeLimit>PT0S</ExecutionTimeLimit>
    <Priority>8</Priority>
  </Settings>
  <Actions Context="Author">
    <Exec><Command>"{program}"</Command><Arguments>{arguments}</Arguments></Exec>
  </Actions>
</Task>
"""


class ServiceError(OSError):
    """The system's service manager is missing, or has refused a command."""


class ServiceManager(ABC):
    """Manages the service of one state directory."""

    program: str

    def __init__(self, state_path: Path) -> None:
        self._state_path = state_path = state_path.resolve()
        self.name = f"mirelay-{blake3(bytes(state_path)).hexdigest(4)}"
        self._arguments = ["-P", "-m", "mirelay", "service", "run", "--directory", str(state_path)]

    @abstractmethod
    def get_definition_path(self) -> Path: ...

    @abstractmethod
    def create_definition(self) -> bytes: ...

    @abstractmethod
    def is_registered(self) -> bool: ...

    @abstractmethod
    def _register_definition(self, path: Path) -> None: ...

    @abstractmethod
    def _unregister_definition(self) -> None: ...

    def install_service(self) -> None:
        (path := self.get_definition_path()).parent.mkdir(parents=True, exist_ok=True)
        write_file_atomically(path, self.create_definition())
        try:
            self._register_definition(path)
        except ServiceError:
            path.unlink()  # It could otherwise start at the next login.
            raise

    def uninstall_service(self) -> None:
        """Also stop it. Without an installed service, this does nothing."""
        if (path := self.get_definition_path()).exists():
            if self.is_registered():
                self._unregister_definition()
            path.unlink()

    def _run_program(self, *arguments: str | Path, check: bool = True) -> bool:
        advice = "`mirelay contribute DATA` works without a service."
        try:
            result = subprocess.run(
                [self.program, *arguments], capture_output=True, errors="replace"
            )
        except FileNotFoundError as error:
            raise ServiceError(f"This system has no {self.program}. {advice}") from error
        if check and result.returncode:
            raise ServiceError(f"{self.program} failed: {result.stderr.strip()}\n{advice}")
        return not result.returncode


class SystemdManager(ServiceManager):
    program = "systemctl"

    def get_definition_path(self) -> Path:
        return platformdirs.user_config_path() / f"systemd/user/{self.name}.service"

    def create_definition(self) -> bytes:
        command = " ".join(map(_escape_systemd_argument, [sys.executable, *self._arguments]))
        return _SYSTEMD_UNIT.format(
            command=command, restart_delay_s=_RESTART_DELAY_S, stop_timeout_s=_STOP_TIMEOUT_S
        ).encode()

    def is_registered(self) -> bool:
        queries = ("is-enabled", "is-active")
        return any(self._run_program("--user", item, self.name, check=False) for item in queries)

    def _register_definition(self, path: Path) -> None:
        self._run_program("--user", "daemon-reload")
        self._run_program("--user", "enable", "--now", path)

    def _unregister_definition(self) -> None:
        self._run_program("--user", "disable", "--now", self.name)


class LaunchdManager(ServiceManager):
    program = "launchctl"

    def get_definition_path(self) -> Path:
        return Path.home() / f"Library/LaunchAgents/{self.name}.plist"

    def create_definition(self) -> bytes:
        return plistlib.dumps(
            {
                "Label": self.name,
                "ProgramArguments": [sys.executable, *self._arguments],
                "KeepAlive": True,
                "ThrottleInterval": _RESTART_DELAY_S,
                "ExitTimeOut": _STOP_TIMEOUT_S,
                "Nice": 19,
            }
        )

    def is_registered(self) -> bool:
        return self._run_program("print", f"gui/{os.getuid()}/{self.name}", check=False)

    def _register_definition(self, path: Path) -> None:
        self._run_program("bootstrap", f"gui/{os.getuid()}", path)

    def _unregister_definition(self) -> None:
        self._run_program("bootout", f"gui/{os.getuid()}/{self.name}")


class TaskSchedulerManager(ServiceManager):
    program = "schtasks"

    def get_definition_path(self) -> Path:
        return self._state_path / "service.xml"

    def create_definition(self) -> bytes:
        return _SCHEDULED_TASK.format(
            user=escape(getpass.getuser()),
            program=escape(str(Path(sys.executable).with_name("pythonw.exe"))),  # It has no window.
            arguments=escape(subprocess.list2cmdline(self._arguments)),
        ).encode("utf-16")

    def is_registered(self) -> bool:
        return self._run_program("/Query", "/TN", self.name, check=False)

    def _register_definition(self, path: Path) -> None:
        self._run_program("/Create", "/F", "/TN", self.name, "/XML", path)
        self._run_program("/Run", "/TN", self.name)

    def _unregister_definition(self) -> None:
        self._run_program("/Change", "/DISABLE", "/TN", self.name)
        self._run_program("/End", "/TN", self.name, check=False)
        self._run_program("/Delete", "/F", "/TN", self.name)


def create_manager(state_path: Path) -> ServiceManager:
    if sys.platform == "darwin":
        return LaunchdManager(state_path)
    if sys.platform == "win32":
        return TaskSchedulerManager(state_path)
    return SystemdManager(state_path)


def _escape_systemd_argument(text: str) -> str:
    """systemd expands `%` after it has decoded the escapes."""
    return "".join(
        chr(byte) if bytes([byte]).isalnum() or byte in b"/._-" else f"\\x{byte:02x}"
        for byte in os.fsencode(text.replace("%", "%%"))
    )
