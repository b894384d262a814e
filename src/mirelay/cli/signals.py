"""The signals that stop a command, on each operating system."""

import asyncio
import signal
import sys
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager

if sys.platform == "win32":
    HANGUP_SIGNAL = signal.SIGTERM  # Windows has no SIGHUP, and never sends SIGTERM itself.
else:
    HANGUP_SIGNAL = signal.SIGHUP


@contextmanager
def handle_stop_signals(callback: Callable[[int], None]) -> Iterator[None]:
    """Call `callback` with the signal number, in the running event loop."""
    loop = asyncio.get_running_loop()
    with ExitStack() as stack:
        if sys.platform == "win32":
            for number in (signal.SIGINT, signal.SIGBREAK, HANGUP_SIGNAL):
                previous_handler = signal.signal(
                    number, lambda received, frame: loop.call_soon_threadsafe(callback, received)
                )
                stack.callback(signal.signal, number, previous_handler)
        else:
            numbers = [signal.SIGINT, signal.SIGTERM, signal.SIGQUIT]
            if signal.getsignal(HANGUP_SIGNAL) is not signal.SIG_IGN:  # `nohup` ignores it.
                numbers.append(HANGUP_SIGNAL)
            for number in numbers:
                loop.add_signal_handler(number, callback, number)  # Until the loop closes.
        yield
