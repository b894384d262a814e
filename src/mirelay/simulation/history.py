"""The record of a run: one append-only JSON-lines file for each process that observed it.

Times are `time.monotonic()` values, which all processes of one machine share. A field whose name
ends in `_s` is such a time, unless it ends in `duration_s`: `machines.merging` relies on that.
"""

import os
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import IO, Any, Literal, TypeVar, cast

import msgspec

HISTORY_DIRECTORY_NAME = "history"
LEDGER_FILE_NAME = "ledger.jsonl"
LOG_DIRECTORY_NAME = "logs"

_Record = TypeVar("_Record", bound="Record")


class HistoryError(ValueError):
    """A history or ledger file that is missing or cannot be parsed."""


class Record(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """One line of a history file."""


class _Header(Record, frozen=True, tag="header"):
    format_version: Literal[2]


class Exchange(Record, frozen=True, tag="exchange"):
    """One HTTP attempt. A retry is a separate exchange."""

    client_id: str  # Stable across restarts of the client.
    method: str
    path: str
    sent_s: float
    received_s: float
    request: Any = None
    status: int | None = None  # None: no response arrived, so the outcome is unknown.
    ledger_index: int | None = None
    response: Any = None


class RequestSent(Record, frozen=True, tag="request_sent"):
    """Precedes each attempt to send a signed request, because SIGKILL loses its `Exchange`."""

    client_id: str
    sent_s: float  # Equal to that of the `Exchange`.
    request: Any


class Outage(Record, frozen=True, tag="outage"):
    """An interval throughout which a replica could not communicate with any other replica."""

    replica_id: int
    cause: str
    start_s: float
    end_s: float


class MajorityOutage(Record, frozen=True, tag="majority_outage"):
    """An interval throughout which no replica could exchange messages with a majority."""

    start_s: float
    end_s: float


class FaultInjected(Record, frozen=True, tag="fault_injected"):
    kind: str
    target: str
    trigger: str
    node_names: tuple[str, ...]
    account_ids: dict[str, str]  # Of the contributors among the nodes, by name.
    start_s: float
    end_s: float
    has_fired: bool  # False if it met no traffic, write or clock read that it could affect.
    is_leader_affected: bool
    pending_turn_ids: tuple[int, ...]


class ProcessExit(Record, frozen=True, tag="process_exit"):
    """A node ended although the harness did not kill it."""

    node_name: str
    exit_code: int
    is_expected: bool  # It reported an error after a fault of its disk.
    time_s: float


class ReplicaObservation(Record, frozen=True, tag="replica_observation"):
    """What one live replica served at the end of the run."""

    replica_id: int
    entry_hashes: tuple[str, ...]
    # Indexed by version. Computed from the downloaded file, or None if the download failed.
    weights_hashes: tuple[str | None, ...]


class AccountCreated(Record, frozen=True, tag="account_created"):
    """The ground truth of what the harness makes an account do."""

    account_id: str
    behavior: str


class TurnTrained(Record, frozen=True, tag="turn_trained"):
    """Consecutive honest steps on one version, from the start of the first to the last's end."""

    turn_id: int
    start_s: float
    end_s: float
    step_count: int
    version: int = 0
    session_start_s: float = 0.0  # A restarted contributor trains the turn in a new session.
    cpu_duration_s: float = 0.0  # Of all threads of the process.
    example_count: int = 0  # The distinct examples that the session has read so far.


class DeviceStateChanged(Record, frozen=True, tag="device_state_changed"):
    """An honest device started, or learned of another `QueueState`."""

    account_id: str
    state: str
    time_s: float


class DeltaScaled(Record, frozen=True, tag="delta_scaled"):
    """The self-check of an honest turn scaled its delta down."""

    turn_id: int


class CollectionServed(Record, frozen=True, tag="collection_served"):
    """The contributor of a real collection has left."""

    index: int
    is_refused: bool  # It has too few examples for a turn, or its device is too slow.


class UploadStarted(Record, frozen=True, tag="upload_started"):
    """An honest member starts to send a result."""

    turn_id: int


class TurnSent(Record, frozen=True, tag="turn_sent"):
    """An honest submission."""

    turn_id: int
    upload_bytes: int
    encoded_s: float
    uploaded_s: float


class DownloadCounted(Record, frozen=True, tag="download_counted"):
    """The TLS bytes that an account with a shaped link received in the whole run."""

    account_id: str
    byte_count: int


class StorageMeasured(Record, frozen=True, tag="storage_measured"):
    """The size of a replica's data directory."""

    replica_id: int
    time_s: float
    byte_count: int


class ReadsTimed(Record, frozen=True, tag="reads_timed"):
    """The reads that one process completed since its previous record."""

    time_s: float
    latencies_us: tuple[int, ...]


class PollsCounted(Record, frozen=True, tag="polls_counted"):
    """Running totals of the waiting light clients of one process."""

    process_name: str
    time_s: float
    poll_count: int
    byte_counts: tuple[int, ...]  # Of each metered client.


class SurgeEnded(Record, frozen=True, tag="surge_ended"):
    """What the light clients of one process did during the surge."""

    start_s: float
    end_s: float
    reconnect_delays_ms: tuple[int, ...]  # Of the clients whose first poll was answered.
    download_bytes: int
    download_count: int  # Clients that received the whole head.


class LateSubmission(Record, frozen=True, tag="late_submission"):
    """A submission that a former member sent after its turn had expired."""

    turn_id: int
    error_code: str | None  # None: the network accepted the request.


class EventsObserved(Record, frozen=True, tag="events_observed"):
    """The events of turns, tickets and challenges that reached the harness together."""

    time_s: float
    events: Any


class VersionScored(Record, frozen=True, tag="version_scored"):
    version: int
    test_loss: float
    metrics: dict[str, float] = {}


class BaselineInterval(Record, frozen=True):
    """Consecutive steps of a run without a network, and the scores that follow them."""

    duration_s: float
    step_count: int
    test_loss: float
    metrics: dict[str, float] = {}
    example_count: int = 0  # The examples that no earlier interval read.


class ReferenceTurn(BaselineInterval, frozen=True, tag="reference_turn"):
    """One turn of the ideal relay, scored at the mean of its last versions."""


class PooledInterval(BaselineInterval, frozen=True, tag="pooled_interval"):
    """A part of pooled training."""


class ResourcesSampled(Record, frozen=True, tag="resources_sampled"):
    """Running peaks and totals of one machine's processes, by role."""

    machine_name: str
    time_s: float
    peak_memory_bytes: dict[str, int]
    cpu_duration_s: dict[str, float]
    core_count: int
    mean_load_average: float
    memory_bytes: dict[str, int] = {}  # By name: each running process's present resident size.
    max_lag_duration_s: float = 0.0  # Of the event loop since the previous sample.
    states: dict[str, str] = {}  # By name: what each running process is doing now.


_DECODER = msgspec.json.Decoder(
    _Header
    | Exchange
    | RequestSent
    | Outage
    | MajorityOutage
    | FaultInjected
    | ProcessExit
    | ReplicaObservation
    | AccountCreated
    | TurnTrained
    | UploadStarted
    | TurnSent
    | DownloadCounted
    | StorageMeasured
    | ReadsTimed
    | PollsCounted
    | SurgeEnded
    | LateSubmission
    | EventsObserved
    | VersionScored
    | ReferenceTurn
    | PooledInterval
    | DeltaScaled
    | DeviceStateChanged
    | CollectionServed
    | ResourcesSampled
)


def open_pipe(file: IO[Any]) -> IO[bytes]:
    """A child writes `file`, so that the file size limit of a `full_disk` fault does not apply."""
    command = ["sh", "-c", "ulimit -S -f unlimited; exec cat"]  # The fault may already be active.
    return cast(IO[bytes], subprocess.Popen(command, stdin=subprocess.PIPE, stdout=file).stdin)


class HistoryWriter:
    """Appends to a new file and flushes each line, so SIGKILL can tear only the last line."""

    def __init__(self, directory: Path, name: str, *, is_piped: bool = False) -> None:
        directory.mkdir(parents=True, exist_ok=True)
        # A restarted process must not append to a torn line, so the name includes the process id.
        self._file: IO[bytes] = (directory / f"{name}.{os.getpid()}.jsonl").open("ab")
        if is_piped:
            with self._file as file:
                self._file = open_pipe(file)
        self.write_record(_Header(format_version=2))

    def write_record(self, record: Record) -> None:
        self._file.write(msgspec.json.encode(record) + b"\n")
        self._file.flush()

    def close(self) -> None:
        self._file.close()


class History:
    """The records of all processes of one run."""

    def __init__(self, records: list[Record]) -> None:
        self.records = records

    @classmethod
    def load(cls, directory: Path) -> "History":
        paths = sorted(directory.glob("*.jsonl"))
        if not paths:
            raise HistoryError(f"Found no history files in {directory}.")
        return cls([record for path in paths for record in _read_records(path)])

    def select_records(self, record_type: type[_Record]) -> list[_Record]:
        return [record for record in self.records if isinstance(record, record_type)]


def read_lines(path: Path) -> list[bytes]:
    *lines, _torn_line = path.read_bytes().split(b"\n")
    return lines


def _read_records(path: Path) -> Iterator[Record]:
    for line_number, line in enumerate(read_lines(path), start=1):
        try:
            record = _DECODER.decode(line)
        except msgspec.DecodeError as error:
            raise HistoryError(f"Cannot parse line {line_number} of {path}: {error}") from error
        if isinstance(record, _Header):
            continue
        if line_number == 1:
            raise HistoryError(f"Line 1 of {path} is not a header with format_version.")
        yield record
