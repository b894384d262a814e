"""Failures that the client detects itself. A replica's refusal is a `RequestError` instead."""

from collections.abc import Iterator
from contextlib import contextmanager


class NetworkUnavailableError(ConnectionError):
    """No replica gave a usable response in time. A write may or may not have been applied."""


class HistoryDivergedError(ValueError):
    """The ledger lacks an entry that the client saw.

    It is no `RequestError`, because no handler of an ordinary refusal may continue after it.
    """


class InvalidResponseError(ValueError):
    """A response is malformed, stale or fails verification, so another replica is asked."""


class FileRefusedError(NetworkUnavailableError):
    """Every replica has answered a request for a file with `storage_unavailable`."""


@contextmanager
def report_commit_on_outage(description: str) -> Iterator[None]:
    """Append `description` of a confirmed request to a `NetworkUnavailableError` of later steps."""
    try:
        yield
    except NetworkUnavailableError as error:
        raise NetworkUnavailableError(f"{str(error).rstrip('.')}. {description}") from error
