"""The file beside a log that holds its `LogLoss`, from the loss until the replica has recovered."""

from pathlib import Path

import msgspec

from mirelay.consensus.log import LogLoss
from mirelay.storage.files import fsync_directory, write_file_atomically


def read_log_loss(log_path: Path) -> LogLoss | None:
    try:
        return msgspec.json.decode(_get_loss_path(log_path).read_bytes(), type=LogLoss)
    except FileNotFoundError:
        return None
    except (msgspec.DecodeError, UnicodeDecodeError):
        return LogLoss()  # A loss of unknown extent.


def merge_log_losses(previous: LogLoss | None, loss: LogLoss) -> LogLoss:
    """A second loss before the recovery must not hide the first. An acceptance replaces both."""
    if previous is None or previous.is_accepted or loss.is_accepted:
        return loss
    last_index = None
    if previous.last_index is not None and loss.last_index is not None:
        last_index = max(previous.last_index, loss.last_index)
    return LogLoss(
        max(previous.commit_index, loss.commit_index),
        max(previous.commit_term, loss.commit_term),
        last_index,
    )


def record_log_loss(log_path: Path, loss: LogLoss) -> None:
    loss = merge_log_losses(read_log_loss(log_path), loss)
    write_file_atomically(_get_loss_path(log_path), msgspec.json.encode(loss))


def remove_log_loss(log_path: Path) -> None:
    _get_loss_path(log_path).unlink(missing_ok=True)
    fsync_directory(log_path.parent)


def _get_loss_path(log_path: Path) -> Path:
    return log_path.with_name(f"{log_path.name}.loss")
