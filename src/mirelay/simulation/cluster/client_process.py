"""The entry point of the actors, the light clients and the background load."""

import asyncio
import contextlib
import sys
from collections.abc import Callable, Coroutine
from pathlib import Path
from typing import Any

from mirelay.protocol.types import T
from mirelay.simulation.history import HISTORY_DIRECTORY_NAME, HistoryWriter
from mirelay.simulation.json_files import load_json


def run_client(
    function: Callable[[T, HistoryWriter], Coroutine[Any, Any, None]], config_type: type[T]
) -> None:
    """Call `function` with the arguments that `RecordedCluster.prepare_client` wrote."""
    directory, config_path = map(Path, sys.argv[1:])
    history = HistoryWriter(directory / HISTORY_DIRECTORY_NAME, config_path.stem)
    with contextlib.closing(history):
        asyncio.run(function(load_json(config_path, config_type), history))
