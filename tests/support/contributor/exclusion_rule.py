import json
import string

from mirelay.contributor.selections import load_selection
from mirelay.contributor.state import StateDirectory
from mirelay.tasks.photos.decoding import SkipReason
from mirelay.tasks.sequences.readers import create_reader


def draw_letters(generator, count):
    return "".join(generator.choices(string.ascii_lowercase, k=count))


def list_excluded_items(specification, tmp_path):
    reader = create_reader("chat", json.loads(specification.options_json))
    with load_selection(StateDirectory(tmp_path / "state"), tmp_path / "data").activate():
        reader.read_path(tmp_path / "data")
    items = reader.skipped_items
    return {path for path, reason in items if reason == SkipReason.REVIEWED and path != b"omit"}
