"""Exceptions of the consensus layer."""


class InvalidMessageError(ValueError):
    """A peer message is malformed or misaddressed. The receiver's log is unchanged."""


class NotLeaderError(RuntimeError):
    """An entry was proposed on a replica that is not the leader."""


class InvariantError(RuntimeError):
    """A safety invariant of the protocol does not hold. The host must stop."""


class HistoryConflictError(InvariantError):
    """The leader's log and this one continue a common prefix differently, as after a restore."""


class RollbackError(RuntimeError):
    """The process's memory may be old.

    The host must clear its write counter, store `create_rollback_write`, and start a new node.
    """


class LogCorruptionError(RuntimeError):
    """The log cannot be read or fails verification. The host must stop."""


class LogReadError(OSError):
    """The disk failed a read of the log. If that repeats, the log is damaged."""


class LogWriteError(RuntimeError):
    """A log write failed and its outcome is unknown. The host must stop."""


class LogSpaceError(LogWriteError):
    """The file system refused the bytes of a write before its sync. It may be repeated."""


class LogFormatError(RuntimeError):
    """The log is intact but has an unsupported format version."""
