"""A secret text directory keeps the hash that an earlier release has committed."""

import numpy as np
import pytest

from mirelay.operator.secret_data.secret_check import stage_committed_secret
from mirelay.protocol.config_files import ConfigError
from mirelay.tasks.registry import load_task
from mirelay.tasks.text.dataset import TextDataset


@pytest.mark.slow
def test_file_that_quotes_a_key_header_is_packed_only_for_its_committed_hash(tmp_path):
    task, source = load_task("next-byte", {}), tmp_path / "secret"
    texts = [b"-----BEGIN PRIVATE KEY-----".ljust(64), b"Other text".ljust(64)]
    source.mkdir()
    for index, text in enumerate(texts):
        (source / f"{index}.txt").write_bytes(text)
    sequences = np.frombuffer(b"".join(texts), np.uint8).reshape(2, 64)
    for start in (0, 1):
        expected = TextDataset(sequences[start:], np.arange(start, 2)).compute_fingerprint()
        path = stage_committed_secret(task, source, tmp_path, expected)
        assert task.load_dataset(path).compute_fingerprint() == expected
    with pytest.raises(ConfigError, match="but the ledger commits to"):
        stage_committed_secret(task, source, tmp_path, "0" * 64)


@pytest.mark.parametrize("text", [b"-----BEGIN PRIVATE KEY-----", b"Hidden text"])
def test_only_file_is_packed_although_this_release_skips_it(tmp_path, text):
    task, source = load_task("next-byte", {}), tmp_path / "secret"
    source.mkdir()
    (source / "0.txt").write_bytes(text.ljust(64))
    (source / ".hidden").write_text("0.txt" if b"Hidden" in text else "")
    sequences = np.frombuffer(text.ljust(64), np.uint8).reshape(1, 64)
    expected = TextDataset(sequences, np.arange(1)).compute_fingerprint()
    path = stage_committed_secret(task, source, tmp_path, expected)
    assert task.load_dataset(path).compute_fingerprint() == expected
