"""A secret photo directory still has the hash to which the first release committed."""

import numpy as np
import pytest
from PIL import Image

from mirelay.operator.secret_data import secret_check
from mirelay.protocol.config_files import ConfigError
from mirelay.tasks.photos.dataset import PhotoDataset
from mirelay.tasks.photos.decoding import create_thumbnail, decode_thumbnail
from mirelay.tasks.photos.index import compute_photo_hash
from mirelay.tasks.registry import load_task
from mirelay.tasks.training.runner import ModelRunner


def test_directory_with_another_selection_of_photos_is_accepted(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    monkeypatch.setattr(secret_check, "check_secret_losses", lambda *_: None)  # It needs 1,024.
    task, directory = load_task("masked-photos", {"preset": "micro"}), tmp_path / "photos"
    selected = {"a.png": 1, "copy-of-a.jpg": 1, "Trash/b.png": 2}
    for name, seed in {**selected, "c.bmp": 3, ".hidden/d.png": 4}.items():
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        cells = np.random.default_rng(seed).integers(256, size=(4, 4, 3), dtype=np.uint8)
        Image.fromarray(cells).resize((64, 64)).save(directory / name)
    size = task.load_dataset(directory).read_images(np.arange(1)).shape[1]
    thumbnails = [decode_thumbnail(create_thumbnail(directory / name, size)) for name in selected]
    hashes = sorted(map(compute_photo_hash, thumbnails))
    expected_hash = PhotoDataset(hashes, np.zeros(3, np.int64), None).compute_fingerprint()

    secret = secret_check.load_secret_file(ModelRunner(task), None, directory, expected_hash)
    assert secret.dataset.compute_fingerprint() == expected_hash
    pack = secret_check.stage_committed_secret(task, directory, tmp_path, expected_hash)
    assert task.load_dataset(pack).compute_fingerprint() == expected_hash
    (directory / "a.png").unlink()
    with pytest.raises(ConfigError, match="secret-data file of a validator"):
        secret_check.load_secret_file(ModelRunner(task), None, directory, expected_hash)
