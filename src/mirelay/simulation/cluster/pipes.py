"""Named pipes, through which child processes fire the harness's triggers without delay."""

import asyncio
import contextlib
import os
from collections.abc import Callable, Iterator
from pathlib import Path

_READ_BYTES = 1024 * 1024  # At least a pipe's capacity, so that no read divides a line.


@contextlib.contextmanager
def watch_pipe(path: Path, on_lines: Callable[[list[str]], object]) -> Iterator[None]:
    """Create the pipe. Lines that arrive together cause one call of `on_lines`."""
    os.mkfifo(path)
    # Also a writer, so that the pipe is not at its end while no child has opened it.
    descriptor = os.open(path, os.O_RDWR | os.O_NONBLOCK)
    loop = asyncio.get_running_loop()
    loop.add_reader(
        descriptor, lambda: on_lines(os.read(descriptor, _READ_BYTES).decode().splitlines())
    )
    try:
        yield
    finally:
        loop.remove_reader(descriptor)
        os.close(descriptor)
        path.unlink()


def write_line(path: str, line: str = "") -> None:
    Path(path).write_text(f"{line}\n")
