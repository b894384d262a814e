"""Describes storage errors for public routes, which must reveal no path and no file content."""

import os

from mirelay.client.mirrors import MirrorError
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.storage.blobs import BlobUnavailableError


def describe_public_error(error: Exception) -> str:
    if isinstance(error, BlobUnavailableError | MirrorError):  # They name only hashes and URLs.
        return str(error)
    if isinstance(error, OSError) and error.errno:
        return os.strerror(error.errno)
    return type(error).__name__


def create_storage_error(error: Exception, action: str = "read its storage") -> RequestError:
    message = f"This replica cannot {action} now: {describe_public_error(error)}"
    return RequestError(ErrorCode.STORAGE_UNAVAILABLE, message)
