"""A status line with progress bars on standard error, or sparse plain lines without a terminal."""

import asyncio
import logging
import math
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, redirect_stdout
from typing import NamedTuple, NoReturn, TextIO

import click
from rich.console import Console, Group, RenderableType
from rich.filesize import decimal as format_size
from rich.live import Live
from rich.progress_bar import ProgressBar
from rich.table import Table
from rich.text import Text

_REFRESH_INTERVAL_S = 0.25
_PLAIN_LINE_INTERVAL_S = 60.0
_BAR_WIDTH = 30


class Bar(NamedTuple):
    label: str
    share: float
    detail: str


class Activity(NamedTuple):
    headline: str  # Without a terminal, each change of it is printed.
    detail: str = ""
    bars: tuple[Bar, ...] = ()


def create_transfer_bar(label: str, finished_bytes: int, total_bytes: int) -> Bar:
    detail = f"{format_size(finished_bytes)} of {format_size(total_bytes)}"
    return Bar(label, finished_bytes / total_bytes, detail)


class DownloadTracker:
    """Derives the size of a download from the bytes that it still lacks."""

    def __init__(self) -> None:
        self._total_bytes = 0

    def list_bars(self, missing_bytes: int) -> tuple[Bar, ...]:
        self._total_bytes = max(self._total_bytes, missing_bytes) if missing_bytes else 0
        if not missing_bytes:
            return ()
        return (
            create_transfer_bar("Download", self._total_bytes - missing_bytes, self._total_bytes),
        )


class ActivityDisplay(logging.Handler):
    """Samples the activity, so that the work never calls, or waits for, the display."""

    def __init__(self) -> None:
        super().__init__()
        self._console = Console(stderr=True)
        self._activity = self._printed_activity = Activity("")
        self._printed_time = -math.inf
        self._output: TextIO | None = None
        # Its own thread draws, because a terminal that blocks must not delay a heartbeat.
        self._live = Live(
            console=self._console,
            get_renderable=self._render_activity,
            refresh_per_second=1 / _REFRESH_INTERVAL_S,
            transient=True,
            redirect_stdout=False,
        )

    async def run(self, get_activity: Callable[[], Activity]) -> NoReturn:
        try:
            if self._console.is_interactive:
                self._live.start()
            while True:
                self._show_activity(get_activity())
                await asyncio.sleep(_REFRESH_INTERVAL_S)
        finally:
            self._live.stop()

    def _show_activity(self, activity: Activity) -> None:
        self._activity, printed = activity, self._printed_activity
        if self._console.is_interactive or activity == printed:
            return
        is_due = time.monotonic() - self._printed_time >= _PLAIN_LINE_INTERVAL_S
        if is_due or activity.headline != printed.headline:
            bars = (f"{bar.label} {bar.share:.0%} ({bar.detail})." for bar in activity.bars)
            parts = (time.strftime("%H:%M:%S"), activity.headline, activity.detail, *bars)
            click.echo(" ".join(filter(None, parts)), err=True)
            self._printed_activity, self._printed_time = activity, time.monotonic()

    def print_output(self, text: str) -> None:
        """Print to standard output, which may be the same terminal."""
        if self._live.is_started and Console(file=self._output).is_terminal:
            self._console.print(Text(text))
        else:
            click.echo(text, self._output)

    @contextmanager
    def reserve_output(self, output: TextIO) -> Iterator[None]:
        """Keep `output` for `print_output`, since a task's code may print anything."""
        self._output = output
        with redirect_stdout(sys.stderr):
            yield

    def emit(self, record: logging.LogRecord) -> None:
        self._console.print(Text(self.format(record)), soft_wrap=True)

    @contextmanager
    def capture_logs(self) -> Iterator[None]:
        """Print warnings above the bars. The activity replaces the informational messages."""
        logger = logging.getLogger("mirelay")
        self.setLevel(logging.DEBUG if logger.isEnabledFor(logging.DEBUG) else logging.WARNING)
        logger.addHandler(self)
        logger.propagate = False
        try:
            yield
        finally:
            logger.removeHandler(self)
            logger.propagate = True

    def _render_activity(self) -> RenderableType:
        activity, grid = self._activity, Table.grid(padding=(0, 1))
        for bar in activity.bars:
            progress_bar = ProgressBar(1.0, bar.share, width=_BAR_WIDTH)
            grid.add_row(f"  {bar.label:<8}", progress_bar, f"{bar.share:4.0%}", bar.detail)
        return Group(Text.assemble((activity.headline, "bold"), " ", activity.detail), grid)
