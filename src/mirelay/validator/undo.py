"""Runs undo jobs. Submissions wait only for the job that repeats a decision on the latest head."""

import asyncio
from collections.abc import Callable
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from mirelay.client.errors import InvalidResponseError
from mirelay.client.network_client import NetworkClient
from mirelay.client.transfers import upload_segment
from mirelay.ledger.lineage import iterate_lineage
from mirelay.protocol.api import MAX_PAGE_SIZE, NO_TURN_ID, Job, UndoTerms
from mirelay.protocol.commands import ReportUndo
from mirelay.protocol.reasons import Reason
from mirelay.protocol.records import Turn, Version
from mirelay.protocol.signing import SigningKey
from mirelay.protocol.subjects import compute_subject_hash
from mirelay.validation.raising_examples import run_without_raising_examples
from mirelay.validation.undo import CheckedInverse, create_inverse, encode_inverse, select_base
from mirelay.validator.versions import VersionReader
from mirelay.validator.worker import Worker
from mirelay.weights.model_weights import Weights

_DECISION_TIMEOUT_S = 120.0  # A much later head needs a new comparison of the losses.


class _Decision(NamedTuple):
    percent: int | None  # None restores the parent.
    parent: Weights
    child: Weights


class UndoRunner:
    def __init__(
        self,
        client: NetworkClient,
        key: SigningKey,
        worker: Worker,
        head_reader: VersionReader,
        create_reader: Callable[[], VersionReader],
    ) -> None:
        """An undo cannot skip a version, so each result of `create_reader` asks the archive."""
        self.worker = worker
        self._client, self._key = client, key
        self._head_reader, self._create_reader = head_reader, create_reader
        self._decisions: dict[object, _Decision] = {}  # At most one.

    async def run_job(self, job: Job) -> ReportUndo:
        if (terms := job.undo) is None:
            raise InvalidResponseError("The job has no undo.")
        turn, head = job.turn, terms.head
        subject_hash = compute_subject_hash(turn, terms)
        report = ReportUndo(turn.turn_id, subject_hash, head.version, head.weights_hash)
        if (inverse := await self._obtain_inverse(turn, terms)) is None:
            return replace(report, finding=Reason("inverse_failed"))
        segments = [
            await upload_segment(self._client, self._key, NO_TURN_ID, head.version, segment)
            for segment in inverse.segments
        ]
        weights_hash = await self.worker.run_function(inverse.weights.compute_hash)
        return replace(
            report, percent=inverse.percent, segments=tuple(segments), weights_hash=weights_hash
        )

    async def _obtain_inverse(self, turn: Turn, terms: UndoTerms) -> CheckedInverse | None:
        worker, reader, runner = self.worker, self._create_reader(), self.worker.runner
        record = terms.head
        head = (await self._head_reader.get_weights(record.version, record.weights_hash)).weights
        key = turn.turn_id, terms.min_percent, terms.max_percent, terms.can_restore
        if decision := self._decisions.get(key):
            parent, child = decision.parent, decision.child
        else:
            parent, child = [
                (await reader.get_weights(record.version, record.weights_hash)).weights
                for record in await self._client.get_versions(turn.parent_version, 2)
            ]
        ancestor = None
        if any(
            np.array_equal(buffer, head.buffers[name])
            and not np.array_equal(buffer, parent.buffers[name])
            for name, buffer in child.buffers.items()
        ):
            record = await _find_kept_ancestor(
                self._client, turn.parent_version, terms.head.version
            )
            ancestor = (await reader.get_weights(record.version, record.weights_hash)).weights
        if decision:
            if decision.percent is None:
                return None
            arguments = terms, head, select_base(parent, ancestor), child, decision.percent
            return await worker.run_function(encode_inverse, *arguments)
        generator = worker.create_generator("undo", turn.turn_id)
        inverse = await worker.run_function(
            run_without_raising_examples,
            runner,
            worker.secret_data,
            [head, parent],
            lambda dataset: create_inverse(
                runner, dataset, terms, head, parent, child, generator, ancestor
            ),
        )
        self._decisions.clear()
        self._decisions = {key: _Decision(inverse.percent if inverse else None, parent, child)}
        asyncio.get_running_loop().call_later(_DECISION_TIMEOUT_S, self._decisions.clear)
        return inverse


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
