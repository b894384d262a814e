"""Unreadable files count as lost, and no single read destroys a file."""

import errno
import shutil
from pathlib import Path

import pytest

from mirelay.storage.blobs import BlobStore, check_format_marker
from mirelay.storage.snapshots import SnapshotCache
from tests.support.faults import flip_bit
from tests.support.models import create_stub_model

EUCLEAN = 117  # Only Linux defines it.
DAMAGE_ERRNOS = [errno.EIO, EUCLEAN, errno.EBADMSG, errno.ESTALE, errno.EACCES]


def fail_reads(monkeypatch, path, error_number):
    """The error follows the inode, which a hard link keeps from being reused."""
    link = path.with_name("link")
    link.hardlink_to(path)
    open_file = Path.open

    def open_other_file(self, *arguments, **keywords):
        if self.exists() and self.samefile(link):
            raise OSError(error_number, "unreadable")
        return open_file(self, *arguments, **keywords)

    monkeypatch.setattr(Path, "open", open_other_file)


@pytest.mark.parametrize("error_number", DAMAGE_ERRNOS)
def test_unreadable_blob_is_no_copy_and_is_replaced(tmp_path, monkeypatch, error_number):
    store = BlobStore(tmp_path)
    fail_reads(monkeypatch, store.get_path(blob_hash := store.put(b"data")), error_number)
    assert not store.verify(blob_hash)
    assert BlobStore(tmp_path).list_sizes() == {}
    assert store.read(store.put(b"data")) == b"data"
    assert list((tmp_path / "damaged").iterdir()) == []


@pytest.mark.parametrize("error_number", DAMAGE_ERRNOS)
def test_unreadable_snapshot_is_absent(tmp_path, monkeypatch, error_number):
    cache, weights = SnapshotCache(tmp_path), create_stub_model().weights
    fail_reads(monkeypatch, cache.save(weights, weights.compute_hash()), error_number)
    assert cache.load(weights.compute_hash()) is None
    assert cache.list_hashes() == []


@pytest.mark.parametrize("error_number", DAMAGE_ERRNOS)
def test_cache_opens_without_a_snapshot_whose_inode_is_unreadable(
    tmp_path, monkeypatch, error_number
):
    weights = create_stub_model().weights
    path = SnapshotCache(tmp_path).save(weights, weights.compute_hash())
    (damaged_path := path.with_stem("0" * 64)).touch()
    stat_file = Path.stat

    def stat_other_file(self, **keywords):
        if self == damaged_path:
            raise OSError(error_number, "unreadable")
        return stat_file(self, **keywords)

    monkeypatch.setattr(Path, "stat", stat_other_file)
    assert SnapshotCache(tmp_path).list_hashes() == [weights.compute_hash()]


@pytest.mark.parametrize("error_number", DAMAGE_ERRNOS)
def test_unreadable_format_marker_is_replaced(tmp_path, monkeypatch, error_number):
    blob_hash = BlobStore(tmp_path).put(b"data")
    fail_reads(monkeypatch, tmp_path / "format", error_number)
    assert not check_format_marker(tmp_path)
    assert BlobStore(tmp_path).read(blob_hash) == b"data"
    assert check_format_marker(tmp_path)


def test_exhausted_descriptors_are_no_damage(tmp_path, monkeypatch):
    store = BlobStore(tmp_path)
    fail_reads(monkeypatch, store.get_path(blob_hash := store.put(b"data")), errno.EMFILE)
    with pytest.raises(OSError, match="unreadable"):
        store.verify(blob_hash)
    assert store.contains(blob_hash)


def test_misread_blob_is_reinstated(tmp_path):
    store = BlobStore(tmp_path)
    (link := tmp_path / "link").hardlink_to(store.get_path(blob_hash := store.put(b"data")))
    flip_bit(link)
    assert not store.verify(blob_hash)
    assert not store.verify(blob_hash)
    flip_bit(link)
    store = BlobStore(tmp_path)
    assert store.verify(blob_hash)
    assert store.read(blob_hash) == b"data"


@pytest.mark.parametrize("name", ["blobs", "partial"])
def test_deleted_blob_directory_is_recreated(tmp_path, name):
    store = BlobStore(tmp_path)
    shutil.rmtree(tmp_path / name)
    blob_hash = store.put(b"data")
    shutil.rmtree(tmp_path / name)
    store.append_partial(blob_hash, 0, b"data")
    store.commit_partial(blob_hash)
    assert store.read(blob_hash) == b"data"
