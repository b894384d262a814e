"""Runs an undo job. Submissions wait for it, so it uses the thread of the gates."""

import numpy as np
from msgspec.structs import replace

from mirelay.client.network_client import NetworkClient
from mirelay.client.transfers import upload_segment
from mirelay.ledger.lineage import iterate_lineage
from mirelay.protocol.api import MAX_PAGE_SIZE, NO_TURN_ID, UndoTerms
from mirelay.protocol.commands import ReportUndo
from mirelay.protocol.reasons import Reason
from mirelay.protocol.records import Turn, Version
from mirelay.protocol.signing import SigningKey
from mirelay.protocol.subjects import compute_subject_hash
from mirelay.validation.raising_examples import run_without_raising_examples
from mirelay.validation.undo import create_inverse
from mirelay.validator.versions import VersionReader
from mirelay.validator.worker import Worker


async def undo_turn(
    client: NetworkClient,
    key: SigningKey,
    worker: Worker,
    reader: VersionReader,
    turn: Turn,
    terms: UndoTerms,
) -> ReportUndo:
    head = terms.head
    parent, child, head_weights = [
        (await reader.get_weights(record.version, record.weights_hash)).weights
        for record in (*await client.get_versions(turn.parent_version, 2), head)
    ]
    ancestor = None
    if any(
        np.array_equal(buffer, head_weights.buffers[name])
        and not np.array_equal(buffer, parent.buffers[name])
        for name, buffer in child.buffers.items()
    ):
        record = await _find_kept_ancestor(client, turn.parent_version, head.version)
        ancestor = (await reader.get_weights(record.version, record.weights_hash)).weights
    runner, generator = worker.runner, worker.create_generator("undo", turn.turn_id)
    inverse = await worker.run_function(
        run_without_raising_examples,
        runner,
        worker.secret_data,
        [head_weights, parent],
        lambda dataset: create_inverse(
            runner, dataset, terms, head_weights, parent, child, generator, ancestor
        ),
    )
    subject_hash = compute_subject_hash(turn, terms)
    report = ReportUndo(turn.turn_id, subject_hash, head.version, head.weights_hash)
    if inverse is None:
        return replace(report, finding=Reason("inverse_failed"))
    segments = [
        await upload_segment(client, key, NO_TURN_ID, head.version, segment)
        for segment in inverse.segments
    ]
    weights_hash = await worker.run_function(inverse.weights.compute_hash)
    return replace(
        report, percent=inverse.percent, segments=tuple(segments), weights_hash=weights_hash
    )


async def _find_kept_ancestor(client: NetworkClient, version: int, head_version: int) -> Version:
    """Return the newest turn up to `version` that the head's lineage has and has not undone."""
    records: dict[int, Version] = {}
    while True:
        inverted_versions: set[int | None] = set()
        try:
            for record in iterate_lineage(records.__getitem__, head_version):
                is_kept = (
                    record.inverted_version is None and record.version not in inverted_versions
                )
                if is_kept and record.version <= version:
                    break
                inverted_versions.add(record.inverted_version)
        except KeyError as error:
            start = max(error.args[0] + 1 - MAX_PAGE_SIZE, 0)
            page = await client.get_versions(start, error.args[0] + 1 - start)
            records |= {item.version: item for item in page}
        else:
            return record
