"""Keeps the workers of a task's process pools running during an orderly stop.

systemd and `timeout` signal every process, and `Pool.map` never returns after a worker's death.
A `ProcessPoolExecutor` fails the step instead.
"""

import _thread
import copy
import functools
import multiprocessing.pool
import os
import signal
from concurrent.futures import ProcessPoolExecutor
from multiprocessing.context import BaseContext
from multiprocessing.process import BaseProcess
from typing import Any


def _exit_after_parent() -> None:
    """An executor's worker would otherwise outlive a parent that crashes or that a signal ends."""
    if (parent := multiprocessing.parent_process()) is not None:
        parent.join()
        os._exit(1)


def _ignore_signal(signal_number: int, frame: object) -> None:
    """Unlike SIG_IGN, a handler is not inherited by a subprocess."""


class _ProtectedProcess(BaseProcess):
    """Ignores the stop signals, so its pool terminates it with SIGKILL."""

    def __init__(self, context: BaseContext, **options: Any) -> None:
        super().__init__(**options)
        # A stop signal ends a fork server, and all its children then appear to have exited.
        self._start_method = context.get_start_method().replace("forkserver", "spawn")

    def _Popen(self, process: BaseProcess) -> Any:  # noqa: N802 - `BaseProcess.start` calls it.
        context: Any = multiprocessing.get_context(self._start_method)
        return context.Process._Popen(process)

    def run(self) -> None:
        for name in ("SIGINT", "SIGTERM", "SIGQUIT", "SIGHUP"):
            number = signal.Signals[name]
            if signal.getsignal(number) is not signal.SIG_IGN:
                signal.signal(number, _ignore_signal)
        _thread.start_new_thread(_exit_after_parent, ())
        super().run()

    def terminate(self) -> None:
        self.kill()


def _create_worker(context: Any, **options: Any) -> Any:
    """A context with a process class of its own keeps it, such as one for nested pools."""
    if context.Process.__module__ != BaseContext.__module__:
        return context.Process(**options)
    return _ProtectedProcess(context, **options)


@functools.cache
def protect_pool_workers() -> None:
    """Replace the process factory of every later pool, once. It requires POSIX signals."""
    pool_class: Any = multiprocessing.pool.Pool
    pool_class.Process = staticmethod(_create_worker)
    executor_class: Any = ProcessPoolExecutor
    initialize_executor = executor_class.__init__

    @functools.wraps(initialize_executor)
    def initialize_protected_executor(executor: Any, *arguments: Any, **options: Any) -> None:
        initialize_executor(executor, *arguments, **options)
        if isinstance(context := executor._mp_context, BaseContext):
            executor._mp_context = copy.copy(context)
            executor._mp_context.Process = functools.partial(_create_worker, context)

    executor_class.__init__ = initialize_protected_executor
