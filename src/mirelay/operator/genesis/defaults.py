"""Completes a specification that names only a pretrained model and two datasets."""

from pathlib import Path

import msgspec
from msgspec.structs import replace

from mirelay.operator.configuration.specification import NetworkSpecification
from mirelay.protocol.config_files import ConfigError
from mirelay.storage.directories import NEW_VOLUME_NAMES
from mirelay.tasks.pretrained.errors import report_library_errors
from mirelay.tasks.pretrained.sources import ModelSource

_CLASS_TASK = "photo-classes"
_SYSTEM_PREFIXES = (".", "@", "__", *NEW_VOLUME_NAMES)  # Such as `@eaDir` and `__MACOSX`.


class _ModelConfig(msgspec.Struct):
    model_type: str = ""
    architectures: list[str] | None = None
    architecture: str = ""  # Only timm has it.
    num_channels: int = 0


def complete_specification(
    specification: NetworkSpecification, source: ModelSource | None
) -> NetworkSpecification:
    task, options = specification.task, specification.task_options
    if source is not None:
        task = task or _detect_task(source)
    if (
        task == _CLASS_TASK
        and "class_names" not in options
        and specification.training_data.is_dir()
    ):
        options = options | {"class_names": list_class_names(specification.training_data)}
    return replace(specification, task=task, task_options=options)


def _detect_task(source: ModelSource) -> str:
    with report_library_errors(f"Cannot load {source.name}"):
        content = (source.directory / "config.json").read_bytes()
        config = msgspec.json.decode(content, type=_ModelConfig)
    if config.model_type == "whisper":
        return "speech"
    if any(name.endswith(("ForCausalLM", "LMHeadModel")) for name in config.architectures or ()):
        return "chat"
    if config.architecture or config.num_channels:
        return _CLASS_TASK
    raise ConfigError(
        f"No built-in task is known for {source.name}, whose model_type is {config.model_type!r}. "
        "Set task in the specification."
    )


def list_class_names(directory: Path) -> list[str]:
    names = [
        path.name
        for path in directory.iterdir()
        if path.is_dir() and not path.name.startswith(_SYSTEM_PREFIXES)
    ]
    if len(names) <= 1:
        raise ConfigError(
            f"training_data has the subdirectories {names}, expected one for each of at least "
            "two classes."
        )
    return sorted(names)
