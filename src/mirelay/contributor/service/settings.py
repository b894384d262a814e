"""What `mirelay service install` stores, and what the service remembers between its processes."""

import datetime
import re

import msgspec

from mirelay.contributor.state import StateDirectory, StateError, StateFile
from mirelay.protocol.types import Message
from mirelay.storage.files import write_file_atomically

LOG_FILE_NAME = "service.log"
_SETTINGS_FILE_NAME = "service.json"
_PROGRESS_FILE_NAME = "service-progress.json"
_TIME_PATTERN = r"\s*(?:24(?::00)?|([01]?\d|2[0-3])(?::([0-5]\d))?)\s*"


class Hours(Message, frozen=True):
    """A daily range of local time, which may span midnight. Equal times mean the whole day."""

    start: datetime.time = datetime.time()
    end: datetime.time = datetime.time()

    def includes_time(self, time: datetime.time) -> bool:
        if self.start < self.end:
            return self.start <= time < self.end
        return not self.end <= time < self.start

    def __str__(self) -> str:
        return "all day" if self.start == self.end else f"{self.start:%H:%M}-{self.end:%H:%M}"


def parse_hours(text: str) -> Hours:
    if not (match := re.fullmatch(f"{_TIME_PATTERN}[-\u2013]{_TIME_PATTERN}", text)):
        raise ValueError(f"{text!r} is not a range of local time, such as 22:00-07:00 or 9-17.")
    start_hour, start_minute, end_hour, end_minute = map(int, match.groups("0"))
    return Hours(datetime.time(start_hour, start_minute), datetime.time(end_hour, end_minute))


class ServiceSettings(StateFile, frozen=True, kw_only=True):
    data_path: bytes  # A file name need not be valid in any encoding.
    trusted_task: str | None
    hours: Hours
    allows_battery: bool
    max_deposit: int | None
    limits: dict[str, float | None]
    environment: dict[str, str]  # A service does not inherit the shell's.
    previous_turn_id: int  # The account's last turn before the installation, or 0.


class ServiceProgress(StateFile, frozen=True, kw_only=True):
    announced_turn_id: int = 0  # The last turn whose settlement was announced.
    problem: str | None = None  # Why the service takes no turns.


def find_settings(directory: StateDirectory) -> ServiceSettings | None:
    return directory.read_file(_SETTINGS_FILE_NAME, ServiceSettings)


def load_settings(directory: StateDirectory) -> ServiceSettings:
    if (settings := find_settings(directory)) is None:
        raise StateError(f"{directory.path} has no service. Run `mirelay service install DATA`.")
    return settings


def save_settings(directory: StateDirectory, settings: ServiceSettings) -> None:
    """Only the owner may read the file, because a proxy's URL can contain a password."""
    content = msgspec.json.encode(settings)
    write_file_atomically(directory.path / _SETTINGS_FILE_NAME, content, mode=0o600)
    save_progress(directory, ServiceProgress(announced_turn_id=settings.previous_turn_id))


def remove_settings(directory: StateDirectory) -> None:
    for name in (_SETTINGS_FILE_NAME, _PROGRESS_FILE_NAME):
        directory.remove_file(name)


def load_progress(directory: StateDirectory) -> ServiceProgress:
    return directory.read_file(_PROGRESS_FILE_NAME, ServiceProgress) or ServiceProgress()


def save_progress(directory: StateDirectory, progress: ServiceProgress) -> None:
    directory.write_file(_PROGRESS_FILE_NAME, progress)
