"""Converts the exceptions of timm, transformers and peft."""

from collections.abc import Iterator
from contextlib import contextmanager

from mirelay.tasks.task import TaskError


@contextmanager
def report_library_errors(action: str) -> Iterator[None]:
    """The libraries report an invalid configuration with almost any type of exception."""
    try:
        yield
    except (TaskError, MemoryError):
        raise
    except Exception as error:
        raise TaskError(f"{action}: {type(error).__name__}: {error}") from error
