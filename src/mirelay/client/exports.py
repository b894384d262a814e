"""Exports of the ledger and of the model. An interrupted export leaves the output unchanged."""

import asyncio
import contextlib
import errno
import io
import os
import shutil
import tempfile
import threading
from collections.abc import AsyncIterator
from pathlib import Path
from typing import BinaryIO

import filelock
import msgspec
from blake3 import blake3

from mirelay.client.averages import AverageReader
from mirelay.client.errors import InvalidResponseError, NetworkUnavailableError
from mirelay.client.network_client import NetworkClient
from mirelay.client.synchronizer import WeightsSynchronizer
from mirelay.protocol.api import MAX_PAGE_SIZE, Head
from mirelay.protocol.entries import (
    GENESIS_INDEX,
    GENESIS_PREVIOUS_HASH,
    StoredEntry,
    compute_entry_hash,
)
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.records import Evaluation
from mirelay.storage.files import is_special_file, open_output
from mirelay.weights.model_weights import Weights
from mirelay.weights.snapshot import write_weights

_READER_CHECK_INTERVAL_S = 0.1


class ModelExport(msgspec.Struct, frozen=True):
    version: int
    averaged_versions: tuple[int, ...]
    weights_hash: str
    parameter_count: int
    evaluation: Evaluation | None = None  # The newest one, which may be of an earlier version.


@contextlib.asynccontextmanager
async def _open_export(path: Path) -> AsyncIterator[BinaryIO]:
    """Wait for a pipe's reader here, because a blocking `open` would ignore a cancellation."""
    with contextlib.ExitStack() as stack:
        while await asyncio.to_thread(path.is_fifo):
            try:
                stack.callback(os.close, os.open(path, os.O_WRONLY | os.O_NONBLOCK))
                break
            except OSError as error:
                if error.errno != errno.ENXIO:
                    raise
            await asyncio.sleep(_READER_CHECK_INTERVAL_S)
        file = stack.enter_context(open_output(path))
        try:
            yield file
            await asyncio.to_thread(file.flush)
        except asyncio.CancelledError:
            _drain_pipe(path)
            raise


def _drain_pipe(path: Path) -> None:
    """Release the thread that writes to a pipe whose reader has stalled."""

    def discard_bytes(descriptor: int) -> None:
        with open(descriptor, "rb") as pipe:
            while pipe.read(io.DEFAULT_BUFFER_SIZE):
                pass

    with contextlib.suppress(OSError):
        if path.is_fifo():
            descriptor = os.open(path, os.O_RDONLY | os.O_NONBLOCK)
            os.set_blocking(descriptor, True)
            threading.Thread(target=discard_bytes, args=(descriptor,), daemon=True).start()


async def export_ledger(client: NetworkClient, path: Path) -> Head:
    """Write the entries up to the current head as JSON lines, and return that head."""
    head = await client.get_head()
    index, previous_hash = GENESIS_INDEX, GENESIS_PREVIOUS_HASH
    async with _open_export(path) as file:
        while index <= head.ledger_index:
            page = await client.get_stored_entries(
                index, min(MAX_PAGE_SIZE, head.ledger_index - index + 1)
            )
            lines = await asyncio.to_thread(_encode_page, page, index, previous_hash, head)
            await asyncio.to_thread(file.write, lines)
            index, previous_hash = index + len(page), page[-1]["hash"]
        if previous_hash != head.ledger_hash:
            raise InvalidResponseError(
                f"ledger ends in hash {previous_hash}, but the signed head has {head.ledger_hash}"
            )
    return head


def _encode_page(page: list[StoredEntry], start: int, previous_hash: str, head: Head) -> bytes:
    if not page:
        raise InvalidResponseError(f"ledger page at {start} is empty, below the signed head")
    lines = []
    for index, entry in enumerate(page, start):
        hashes = (entry.get("previous_hash"), entry.get("hash"))
        if hashes != (previous_hash, compute_entry_hash(entry)):
            raise InvalidResponseError(f"ledger entry {index} breaks the hash chain")
        previous_hash = entry["hash"]
        is_last = index == head.ledger_index
        lines.append({**entry, "signed_head": head.signed_head} if is_last else entry)
    return msgspec.json.Encoder().encode_lines(lines)


async def export_model(
    client: NetworkClient, path: Path, version: int | None = None
) -> ModelExport:
    """Write `version`, or by default the result of `create_current_export`.

    Downloads stay in a directory beside `path` until the export succeeds, so a repetition resumes.
    """
    directory = (
        Path(tempfile.gettempdir())
        if is_special_file(path)
        else (await asyncio.to_thread(path.resolve)).parent
    )
    cache_directory = directory / f".{path.name}.{client.network_id[:16]}.download"
    # The lock outlives the directory, so it is not beside the user's files.
    lock_name = f"mirelay-export-{blake3(bytes(cache_directory)).hexdigest(8)}.lock"
    async with filelock.AsyncFileLock(Path(tempfile.gettempdir(), lock_name)):
        synchronizer = WeightsSynchronizer(client, cache_directory)
        if version is None:
            weights, result = await create_current_export(client, synchronizer, cache_directory)
        else:
            weights = await synchronizer.get_weights(version)
            (record,) = await synchronizer.get_lineage(version, 1)
            parameter_count = weights.manifest.parameter_count
            result = ModelExport(version, (record.version,), record.weights_hash, parameter_count)
        async with _open_export(path) as file:
            await asyncio.to_thread(write_weights, weights, file)
        await asyncio.to_thread(shutil.rmtree, cache_directory)
    return result


async def create_current_export(
    client: NetworkClient, synchronizer: WeightsSynchronizer, directory: Path
) -> tuple[Weights, ModelExport]:
    """Return the running average at the head, with a classifier's refitted biases."""
    while True:
        refit, status = await client.get_bias_refit(), await client.get_status()
        if refit == await client.get_bias_refit():
            break
    if status.pending_undo:
        raise RequestError(
            ErrorCode.STATE_CONFLICT,
            f"Version {status.pending_undo.version} is being undone. Try again once a validator "
            "has finished, or export an earlier --version.",
        )
    try:
        average = await AverageReader(client, synchronizer, directory).get_average(status.version)
    except NetworkUnavailableError as error:
        raise NetworkUnavailableError(
            "The average needs a version that is unavailable. If it is lost with an archive, "
            f"export the head alone with `--version {status.version}`. Cause: {error}"
        ) from error
    weights = await asyncio.to_thread(average.apply_bias_refit, refit)
    return weights, ModelExport(
        status.version,
        tuple(average.list_versions()) or (status.version,),
        await asyncio.to_thread(weights.compute_hash),
        weights.manifest.parameter_count,
        status.evaluation,
    )
