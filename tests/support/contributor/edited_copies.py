import pytest

from mirelay.cli.data_selection import confirm_selection
from mirelay.contributor.decision_contents import refresh_selection
from mirelay.contributor.state import StateDirectory
from mirelay.tasks.text.files import scan_text_files
from tests.support.contributor.review import create_specification
from tests.support.tasks.chat import import_chat


@pytest.fixture(scope="module")
def chat(tmp_path_factory):
    options = import_chat(tmp_path_factory.mktemp("chat"))[0].task._options
    return create_specification("chat", options)


def list_usable_texts(tmp_path, excluded_text, **other_texts):
    (root := tmp_path / "data").mkdir()
    (state := StateDirectory(tmp_path / "state")).path.mkdir()
    for name, text in {"excluded": excluded_text, **other_texts}.items():
        (root / f"{name}.txt").write_text(text)
    specification = create_specification("next-byte", {})
    confirm_selection(state, specification, root, exclude=["excluded.txt"])
    with refresh_selection(state, specification, root).activate():
        return [file.path for file in scan_text_files(root).files]
