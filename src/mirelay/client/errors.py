"""Failures that the client detects itself. A replica's refusal is a `RequestError` instead."""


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
