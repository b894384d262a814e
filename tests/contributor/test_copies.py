import numpy as np
import pytest

from mirelay.contributor.copies import find_used_copies
from mirelay.contributor.state import StateError
from mirelay.tasks.photos.dataset import load_photos
from mirelay.tasks.photos.options import PhotoOptions
from tests.tasks.photo_files import create_image


def create_dataset(directory, seeds, size):
    directory.mkdir()
    for seed in seeds:
        create_image(seed, (400, 300)).resize(size).save(directory / f"{seed}.jpg")
    return load_photos(directory, PhotoOptions(image_size=32))


def test_resized_copy_stays_used_without_its_original(tmp_path):
    path = tmp_path / "signatures.npy"
    used_ids = create_dataset(tmp_path / "used", range(2), (400, 300)).get_example_ids()
    originals = create_dataset(tmp_path / "originals", range(4), (400, 300))
    assert len(find_used_copies(path, originals, used_ids[:0])) == 0
    unrelated = create_dataset(tmp_path / "unrelated", [9], (400, 300))
    assert len(find_used_copies(path, unrelated, used_ids)) == 0

    copies = create_dataset(tmp_path / "copies", range(6), (200, 150))
    expected_ids = create_dataset(tmp_path / "expected", range(2), (200, 150)).get_example_ids()
    assert set(find_used_copies(path, copies, used_ids)) == set(expected_ids)
    assert set(np.load(path)["id"]) == {*used_ids, *copies.get_example_ids()}
    assert path.stat().st_mode & 0o777 == 0o600

    path.write_bytes(path.read_bytes()[:-1])
    with pytest.raises(StateError, match=r"signatures\.npy"):
        find_used_copies(path, copies, used_ids)


def test_signatures_of_a_turn_without_a_verdict_are_kept(tmp_path):
    path, trained = tmp_path / "signatures.npy", create_dataset(tmp_path / "a", [0], (400, 300))
    ids, copies = trained.get_example_ids(), create_dataset(tmp_path / "b", [0], (200, 150))
    find_used_copies(path, trained, ids[:0])
    assert len(find_used_copies(path, copies, ids[:0], pending_ids=ids)) == 0
    assert list(find_used_copies(path, copies, ids)) == list(copies.get_example_ids())


@pytest.mark.parametrize(
    ("original", "damaged"),
    [(b"{", b"z"), (b"}", b"|"), (b"'id'", b"'ie'"), (b"'<u8'", b"'<i8'"), (b"(1,)", b"()  ")],
)
def test_damaged_header_of_the_signatures_is_reported(tmp_path, original, damaged):
    path, dataset = tmp_path / "signatures.npy", create_dataset(tmp_path / "a", [0], (400, 300))
    find_used_copies(path, dataset, dataset.get_example_ids())
    path.write_bytes(path.read_bytes().replace(original, damaged, 1))
    with pytest.raises(StateError, match=r"signatures\.npy"):
        find_used_copies(path, dataset, dataset.get_example_ids())
