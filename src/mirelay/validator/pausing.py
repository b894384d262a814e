"""Stops background work between two operators, so that a gate has all cores."""

import threading
from typing import Any

from torch.utils._python_dispatch import TorchDispatchMode

# A thread can hold a lock that the gate needs, such as that of an import.
_MAX_PAUSE_S = 5.0


class PauseMode(TorchDispatchMode):
    """Starts an operator of any pass or optimizer only while `may_run` is set."""

    def __init__(self, may_run: threading.Event) -> None:
        super().__init__()  # type: ignore[no-untyped-call]
        self._may_run = may_run

    @classmethod
    def _should_skip_dynamo(cls) -> bool:
        return False  # The default imports torch's compiler, which a validator does not need.

    def __torch_dispatch__(
        self, func: Any, types: Any, args: Any = (), kwargs: dict[str, Any] | None = None
    ) -> Any:
        self._may_run.wait(_MAX_PAUSE_S)
        return func(*args, **(kwargs or {}))
