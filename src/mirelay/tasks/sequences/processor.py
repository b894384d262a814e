"""A model's tokenizer and generation settings, as one JSON file that the network serves."""

import json
import re
import tempfile
from pathlib import Path
from typing import Any

import msgspec

from mirelay.tasks.pretrained.errors import report_library_errors
from mirelay.tasks.pretrained.extras import import_extra

# The network chooses the file's content, so an export writes only these names.
_FILE_NAME = re.compile(
    r"(tokenizer|tokenizer_config|generation_config|processor_config|normalizer)\.json"
    r"|(chat_template|additional_chat_templates/[\w-]{1,64})\.jinja"
)
# The other generation settings change which token is selected, and the network applies none.
_EXPORTED_SETTING = re.compile(
    r"(?!forced)\w+_(token|to)_id|max_(length|new_tokens|initial_timestamp_index)|language|task"
    r"|is_multilingual|forced_decoder_ids|return_timestamps|alignment_heads|cache_implementation"
)


def write_processor(path: Path, *components: Any) -> None:
    """Store the files that `save_pretrained` of each component writes."""
    with tempfile.TemporaryDirectory() as directory:
        for component in components:
            component.save_pretrained(directory)
        names = sorted(
            item.relative_to(directory).as_posix() for item in Path(directory).rglob("*")
        )
        files = {
            name: Path(directory, name).read_text("utf-8")
            for name in filter(_FILE_NAME.fullmatch, names)
        }
    path.write_bytes(msgspec.json.encode(files))


def extract_processor(path: str, directory: Path) -> None:
    for name, text in _read_files(path).items():
        if _FILE_NAME.fullmatch(name):
            (directory / name).parent.mkdir(exist_ok=True)
            (directory / name).write_bytes(text.encode())
    settings = json.dumps(read_generation_settings(path), indent=2)
    (directory / "generation_config.json").write_text(settings)


def read_generation_settings(path: str) -> dict[str, Any]:
    """Return settings that decode greedily, as validators and `model run` do."""
    with report_library_errors("Cannot load the network's generation settings"):
        stored = json.loads(_read_files(path)["generation_config.json"])
        settings = {key: stored[key] for key in stored if _EXPORTED_SETTING.fullmatch(key)}
    return settings | {"do_sample": False, "num_beams": 1}  # Pipelines have other defaults.


def load_tokenizer(path: str) -> Any:
    """Return a `tokenizers.Tokenizer`, whose format can name neither a class nor a file."""
    with report_library_errors("Cannot load the network's tokenizer"):
        text = _read_files(path)["tokenizer.json"]
        tokenizer = import_extra("tokenizers").Tokenizer.from_str(text)
    tokenizer.no_truncation()
    tokenizer.no_padding()
    return tokenizer


def read_chat_template(path: str) -> str:
    """Return the template's source as text. Contributors never run it."""
    return _read_files(path).get("chat_template.jinja", "")


def _read_files(path: str) -> dict[str, str]:
    return msgspec.json.decode(Path(path).read_bytes(), type=dict[str, str])
