"""A segment that the leader's disk truncates after its verification is not the member's fault."""

import os
from unittest.mock import Mock

import pytest

from mirelay.client.transfers import describe_blob
from mirelay.protocol.api import UploadDeclaration
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.replica.routes.uploads import UploadApi
from mirelay.storage.blobs import BlobStore


async def test_truncated_segment_can_be_uploaded_again(tmp_path, monkeypatch):
    runtime, blobs, content = Mock(), BlobStore(tmp_path), b"segment"
    runtime.core.inventory.is_stored.return_value = False
    runtime.core.inventory.has_hash.return_value = False
    declaration = UploadDeclaration(1, 0, describe_blob(content))
    uploads = UploadApi(runtime, blobs, Mock(), Mock())

    def commit_and_truncate(blob_hash, partial_name):
        BlobStore.commit_partial(blobs, blob_hash, partial_name)
        os.truncate(blobs.get_path(blob_hash), 3)

    with monkeypatch.context() as context:
        context.setattr(blobs, "commit_partial", commit_and_truncate)
        with pytest.raises(RequestError) as error:
            await uploads._receive_chunk(declaration, 0, content)
    assert error.value.code is ErrorCode.STORAGE_UNAVAILABLE
    assert await uploads._receive_chunk(declaration, 0, content) == len(content)
    runtime.record_stored_blob.assert_called_once_with(declaration.segment)
