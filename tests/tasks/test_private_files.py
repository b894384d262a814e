"""Files of a contributor that must not reach a public version, or stay in the index."""

import textwrap

import pytest
from PIL import Image

from mirelay.cli.indexing import index_with_progress
from mirelay.contributor.key_backup import encode_backup
from mirelay.protocol.signing import SigningKey
from mirelay.protocol.tls import create_authority
from mirelay.protocol.tokens import Invite
from mirelay.tasks.photos.decoding import SkipReason
from mirelay.tasks.photos.options import PhotoClassOptions, PhotoOptions
from mirelay.tasks.photos.scanning import scan_directory
from mirelay.tasks.photos.tasks import MaskedPhotoTask, PhotoClassTask
from mirelay.tasks.text.dataset import load_text
from tests.tasks.photo_files import write_photos

KEY_BACKUP = encode_backup(
    SigningKey(bytes(32)), Invite(network_id="0" * 64, urls=("https://a.invalid",), ca_pem="")
)
SECRETS = {
    "backup": KEY_BACKUP,
    "quoted backup": "Dear me,\r\n> " + "\r\n> ".join(textwrap.wrap(KEY_BACKUP.lower(), 9)),
    "voucher": "mirelay join INVITE --voucher mirelay-voucher-2:eyJ" + "a" * 200,
    "key file": '{"format_version": 1, "seed": "' + "0a" * 32 + '"}',
    "PEM": create_authority("test").private_key_pem,
}


@pytest.fixture(autouse=True)
def cache_directory(tmp_path_factory, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(directory := tmp_path_factory.mktemp("cache")))
    return directory


@pytest.mark.parametrize("kind", SECRETS)
def test_text_file_with_a_secret_is_not_trained_on(tmp_path, kind):
    (tmp_path / "essay.txt").write_text("a" * 64)
    (tmp_path / "notes.txt").write_text(SECRETS[kind])
    assert len(load_text(tmp_path, 64)) == 1


def test_skipped_text_paths_are_listed(tmp_path, capsys):
    (tmp_path / "Previews").mkdir()
    (tmp_path / "essay.docx").touch()
    (tmp_path / "mirelay-key.txt").write_text(KEY_BACKUP)
    index_with_progress("next-byte", {}, tmp_path)
    assert capsys.readouterr().err == (
        f"Skipped 1 ({SkipReason.PROGRAM_DATA}):\n  Previews\n"
        f"Skipped 1 ({SkipReason.NOT_TEXT}):\n  essay.docx\n"
        f"Skipped 1 ({SkipReason.SECRET}):\n  mirelay-key.txt\n"
    )


@pytest.mark.parametrize("name", ["Trash", "Locked Folder", ".Trash-1000"])
def test_class_name_does_not_open_an_excluded_directory(tmp_path, name):
    (private_path,) = write_photos(tmp_path / name, [0]).iterdir()
    (class_path,) = write_photos(tmp_path / f"class-{name}", [1]).iterdir()
    class_path.with_name("link.jpg").symlink_to(private_path)
    scan = scan_directory(tmp_path, ("glass", name.lower()), is_contributed=True)
    expected_path = bytes(class_path.relative_to(tmp_path))
    assert [(file.path, file.label) for file in scan.files] == [(expected_path, 1)]
    assert (name.encode(), SkipReason.EXCLUDED_CLASS) in scan.skipped_paths


def test_photo_with_a_resized_copy_in_another_class_is_skipped(tmp_path, capsys):
    path = min(write_photos(tmp_path / "cat", [0, 1]).iterdir())
    with Image.open(path) as image:
        resized = image.resize((2 * image.width, 2 * image.height))
    resized.save(write_photos(tmp_path / "dog", [2]) / "copy.jpg", quality=90)
    options = {"class_names": ["cat", "dog"]}
    index_with_progress("photo-classes", options, tmp_path, is_contributed=True)
    expected_text = f"cat 1, dog 1.\nSkipped 2 ({SkipReason.AMBIGUOUS_CLASS})"
    assert expected_text in capsys.readouterr().err


@pytest.mark.parametrize("is_name_reused", [False, True])
def test_index_of_a_renamed_directory_is_erased(tmp_path, cache_directory, is_name_reused):
    def count_mentions():
        paths = (path for path in cache_directory.rglob("*") if path.is_file())
        return sum(b"passport" in path.read_bytes() for path in paths)

    min(write_photos(tmp_path / "old", [0, 1]).iterdir()).rename(tmp_path / "old/passport.jpg")
    for directory in (tmp_path / "old", write_photos(tmp_path / "other", [2])):
        index_with_progress("masked-photos", {}, directory)
    assert count_mentions() > 0
    ((tmp_path / "old").rename(tmp_path / "new") / "passport.jpg").unlink()
    if is_name_reused:
        (tmp_path / "old").mkdir()
    index_with_progress("masked-photos", {}, tmp_path / "new")
    assert count_mentions() == 0


def test_text_needs_no_cache_directory(tmp_path, monkeypatch, capsys):
    monkeypatch.setenv("XDG_CACHE_HOME", "/dev/null")
    for index in range(9):
        (tmp_path / f"{index}.docx").touch()
    index_with_progress("next-byte", {}, tmp_path)
    assert capsys.readouterr().err.count(".docx") == 9


def test_subclass_of_a_photo_task_selects_a_contributors_files(tmp_path):
    class SharedPhotoTask(MaskedPhotoTask):
        def load_dataset(self, path):
            return super().load_dataset(path / "shared")

    write_photos(write_photos(tmp_path, [0, 1]) / "shared", [2])
    assert len(SharedPhotoTask(PhotoOptions()).load_contributed_dataset(tmp_path)) == 1


def test_subclass_of_a_photo_task_does_not_open_the_trash(tmp_path):
    class CustomTask(PhotoClassTask):
        def load_dataset(self, path):
            return super().load_dataset(path)

    write_photos(tmp_path / "glass", [0, 1])
    write_photos(tmp_path / "Trash", [2])
    task = CustomTask(PhotoClassOptions(class_names=("glass", "trash")))
    assert len(task.load_contributed_dataset(tmp_path)) == 2
    write_photos(tmp_path / "glass" / "new", [3, 4])
    assert task.load_contributed_dataset(tmp_path).labels.tolist() == [0] * 4
    assert len(task.load_dataset(tmp_path)) == 5  # The operator's own class directory.
