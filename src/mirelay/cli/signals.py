"""The signals that stop a command, on each operating system."""

import asyncio
import os
import signal
import sys
import threading
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager

from mirelay.cli.output_watchdog import create_watchdog_handler
from mirelay.cli.pool_workers import protect_pool_workers

if sys.platform == "win32":
    HANGUP_SIGNAL = signal.SIGTERM  # Windows has no SIGHUP, and never sends SIGTERM itself.
else:
    HANGUP_SIGNAL = signal.SIGHUP
    _forking_thread = threading.local()

    def _block_signals() -> None:
        """A child can be signalled before `_reset_child_signals` has run."""
        _forking_thread.mask = signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())

    def _restore_signal_mask() -> None:
        signal.pthread_sigmask(signal.SIG_SETMASK, _forking_thread.mask)

    def _reset_child_signals() -> None:
        """A task can end its child processes with SIGTERM, which must stop only them.

        The other handlers stay, because a pool whose workers die of Ctrl-C never returns.
        """
        signal.set_wakeup_fd(-1)
        if callable(signal.getsignal(signal.SIGTERM)):
            signal.signal(signal.SIGTERM, signal.SIG_DFL)
        _restore_signal_mask()

    os.register_at_fork(
        before=_block_signals,
        after_in_parent=_restore_signal_mask,
        after_in_child=_reset_child_signals,
    )


@contextmanager
def handle_stop_signals(
    callback: Callable[[int], None], record_signal: Callable[[int], None] = lambda number: None
) -> Iterator[None]:
    """Call `callback` with the signal number, in the running event loop.

    `record_signal` runs in the signal handler, also after the loop's last iteration.
    """
    loop = asyncio.get_running_loop()
    with ExitStack() as stack:
        if sys.platform == "win32":

            def handle_signal(number: int, frame: object) -> None:
                record_signal(number)
                loop.call_soon_threadsafe(callback, number)

            for number in (signal.SIGINT, signal.SIGBREAK, HANGUP_SIGNAL):
                previous_handler = signal.signal(number, handle_signal)
                stack.callback(signal.signal, number, previous_handler)
        else:
            numbers = [signal.SIGINT, signal.SIGTERM, signal.SIGQUIT]
            if signal.getsignal(HANGUP_SIGNAL) is not signal.SIG_IGN:  # `nohup` ignores it.
                numbers.append(HANGUP_SIGNAL)
            protect_pool_workers()
            start_watchdog = create_watchdog_handler(loop)

            def handle_signal(number: int, frame: object) -> None:
                record_signal(number)
                start_watchdog(number, frame)

            for number in numbers:
                loop.add_signal_handler(number, callback, number)  # Until the loop closes.
                # It replaces asyncio's empty handler, and also runs during a blocked write. The
                # loop still receives the signal, through its wakeup descriptor.
                signal.signal(number, handle_signal)
        yield
