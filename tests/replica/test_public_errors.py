"""No public route reveals a server's paths or the text of an exception (F1712)."""

import errno

import pytest

from mirelay.protocol.errors import RequestError
from mirelay.replica.blobs.served_files import ServedFiles
from tests.support.replica import repair as shared_repair

host = shared_repair.host


async def test_storage_error_names_its_cause_but_no_path(host, monkeypatch):
    def fail_verification(blob_hash):
        raise OSError(errno.EMFILE, "Too many open files", "/srv/private/blobs")

    monkeypatch.setattr(host.store, "verify", fail_verification)
    files = ServedFiles(host, host.store, None, host.repair, None)
    with pytest.raises(RequestError, match="Too many open files") as error:
        await files.find_blob_file("0" * 64)
    assert "private" not in str(error.value)
