"""The optional libraries of pretrained models. Importing this module does not import torch."""

import importlib
import importlib.metadata
import importlib.util
from collections.abc import Iterable
from typing import Any

from mirelay.tasks.task import TaskError


def require_extras(names: Iterable[str]) -> None:
    """Name all missing libraries in one error, without importing any."""
    if missing_names := [name for name in names if importlib.util.find_spec(name) is None]:
        raise TaskError(
            f"The network's model requires {' and '.join(missing_names)}. "
            f"Run `{_format_install_command(*missing_names)}`."
        )


def require_network_extras(task_name: str, epsilon: float | None) -> None:
    """Require the libraries that only some turns or jobs import, before the first one."""
    require_extras(["opendp"] * (epsilon is not None) + ["rapidfuzz"] * (task_name == "speech"))


def import_extra(name: str) -> Any:
    require_extras([name])
    try:
        return importlib.import_module(name)
    except (ImportError, RuntimeError) as error:
        raise TaskError(
            f"Cannot import {name}: {error}. The usual cause is a torchvision from another index "
            f"than torch. Run `pip uninstall torchvision`, then `{_format_install_command(name)}`."
        ) from error


def _format_install_command(*names: str) -> str:
    """timm imports torchvision, which must come from the index of the installed torch build."""
    build = importlib.metadata.version("torch").partition("+")[2]
    options = ["--extra-index-url", f"https://download.pytorch.org/whl/{build}"] if build else []
    return " ".join(["pip", "install", *options, *names])
