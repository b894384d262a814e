"""Keeps the workers of a task's `multiprocessing.Pool` running during an orderly stop.

systemd and `timeout` signal every process, and `Pool.map` never returns after a worker's death.
"""

import multiprocessing.pool
import signal
from multiprocessing.context import BaseContext
from multiprocessing.process import BaseProcess
from typing import Any


class _ProtectedProcess(BaseProcess):
    """Ignores the stop signals, so its pool terminates it with SIGKILL."""

    def __init__(self, context: BaseContext, **options: Any) -> None:
        super().__init__(**options)
        self._start_method = context.get_start_method()

    def _Popen(self, process: BaseProcess) -> Any:  # noqa: N802 - `BaseProcess.start` calls it.
        context: Any = multiprocessing.get_context(self._start_method)
        return context.Process._Popen(process)

    def run(self) -> None:
        for name in ("SIGINT", "SIGTERM", "SIGQUIT", "SIGHUP"):
            number = signal.Signals[name]
            if signal.getsignal(number) is not signal.SIG_IGN:
                signal.signal(number, lambda *_: None)  # A subprocess would inherit SIG_IGN.
        super().run()

    def terminate(self) -> None:
        self.kill()


def protect_pool_workers() -> None:
    """Replace the process factory of every later `Pool`. It requires POSIX signals."""
    pool_class: Any = multiprocessing.pool.Pool
    pool_class.Process = _ProtectedProcess
