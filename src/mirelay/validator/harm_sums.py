"""Stores the gate's sums of harm to each class, which depend on submissions that are not public."""

import io
import logging
import zipfile
from pathlib import Path

import numpy as np

from mirelay.storage.files import write_file_atomically
from mirelay.validation.secret_checks import SecretChecker
from mirelay.validator.worker import Worker

_logger = logging.getLogger(__name__)


class HarmSumsFile:
    """Only the worker's thread may call its methods."""

    def __init__(self, worker: Worker, path: Path) -> None:
        self._worker, self._path = worker, path
        self._checker: SecretChecker | None = None

    def load_sums(self) -> None:
        """Give a new checker the stored sums, unless they are of another secret dataset."""
        if (checker := self._worker.checker) is self._checker:
            return
        self._checker = checker
        try:
            with np.load(io.BytesIO(self._path.read_bytes())) as arrays:
                if arrays["secret_data_hash"] == self._worker.secret_data_hash:
                    checker.harm_sums = arrays["groups"], arrays["pairs"]
        except FileNotFoundError:
            pass
        except (zipfile.BadZipFile, EOFError, KeyError, ValueError) as error:
            _logger.warning("Ignoring the damaged file %s: %s", self._path, error)

    def save_sums(self) -> None:
        if (checker := self._worker.checker) is self._checker:
            (groups, pairs), buffer = checker.harm_sums, io.BytesIO()
            secret_data_hash = str(self._worker.secret_data_hash)
            np.savez(buffer, secret_data_hash=secret_data_hash, groups=groups, pairs=pairs)
            write_file_atomically(self._path, buffer.getvalue(), mode=0o600)
