"""The main loops: they follow the head, poll the leader for jobs and report their verdicts."""

import asyncio
import logging
import shutil
import time
from collections.abc import AsyncIterator, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, asynccontextmanager, contextmanager, nullcontext
from pathlib import Path
from typing import NoReturn, Protocol

from mirelay.client.calls import Observer
from mirelay.client.concurrency import run_until_first_exit
from mirelay.client.errors import (
    HistoryDivergedError,
    InvalidResponseError,
    NetworkUnavailableError,
)
from mirelay.client.frozen_blobs import FrozenWeightsError, fetch_frozen_blobs, verify_frozen_blobs
from mirelay.client.network_client import NetworkClient
from mirelay.client.public_errors import describe_public_error
from mirelay.client.task_files import fetch_task
from mirelay.protocol.api import Job, JobKind
from mirelay.protocol.commands import ReportGate, ValidatorRequest
from mirelay.protocol.config_files import ConfigError
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.network import Genesis, TaskSpecification
from mirelay.protocol.node_config import ValidatorConfig
from mirelay.protocol.rules_versions import MIN_RULES_VERSION, UpgradeRequiredError
from mirelay.protocol.signing import SigningKey
from mirelay.storage.files import lock_directory
from mirelay.storage.keys import load_key
from mirelay.tasks.compute.heap import retain_freed_memory, use_single_arena
from mirelay.tasks.pretrained.extras import require_network_extras
from mirelay.tasks.task import TaskError
from mirelay.validator.audits import AuditDeclinedError, Auditor
from mirelay.validator.connection import (
    create_validator_client,
    has_learned_urls,
    store_restored_urls,
)
from mirelay.validator.copies import CopySources
from mirelay.validator.delta_recorder import DeltaRecorder
from mirelay.validator.evaluations import Evaluator
from mirelay.validator.findings import describe_verdict
from mirelay.validator.gates import GateRunner
from mirelay.validator.gradients import GradientCache
from mirelay.validator.health import ValidatorHealth, check_disk
from mirelay.validator.jobs import JobRunner
from mirelay.validator.load_policy import LoadPolicy
from mirelay.validator.lost_versions import LostVersions
from mirelay.validator.secret_data import has_rotated_data
from mirelay.validator.segments import SegmentPrefetcher
from mirelay.validator.steering import SteeringRunner
from mirelay.validator.terms import TermsReader
from mirelay.validator.undo import UndoRunner
from mirelay.validator.usage import UsageRecorder
from mirelay.validator.versions import RecentWeights, VersionReader
from mirelay.validator.worker import PREFIX_CACHE_NAME, Worker
from mirelay.weights.model_weights import Weights

_HEAD_POLL_INTERVAL_S = 0.5  # A gate replays the versions since the last poll itself.
_BACKGROUND_POLL_INTERVAL_S = 2.0
_LEASE_RENEWAL_S = 1.0
_RETRY_DELAY_S = 1.0
_MAX_ARCHIVE_RETRY_DELAY_S = 300.0
_SNAPSHOT_TEST_DURATION_S = 60.0
# A new leader can lack an upload. It then offers the job again.
_OBSOLETE_VERDICT_CODES = (
    ErrorCode.TURN_CLOSED,
    ErrorCode.STATE_CONFLICT,
    ErrorCode.SEGMENT_MISSING,
)
_FATAL_ERRORS = (RequestError, HistoryDivergedError, UpgradeRequiredError, FrozenWeightsError)
_NETWORK_ERRORS = (NetworkUnavailableError, InvalidResponseError)
# Each other kind has its own poll, so that no long job delays it, and it delays no audit.
_REVIEW_KINDS = (JobKind.AUDIT, JobKind.CHALLENGE, JobKind.CONFIRMATION)

_logger = logging.getLogger(__name__)


class _Runner(Protocol):
    worker: Worker

    async def run_job(self, job: Job) -> ValidatorRequest: ...


async def run_validator(config: ValidatorConfig, observer: Observer | None = None) -> None:
    """Run until cancelled. All state is a cache, so the data directory may be erased."""
    key = load_key(config.signing_key_file)
    retain_freed_memory()
    use_single_arena()
    with lock_directory(config.data_directory):
        while True:
            try:
                return await _run_workers(config, key, observer)
            except FrozenWeightsError as error:
                _logger.error("Rebuilding the models and their caches: %s", error)
                shutil.rmtree(config.data_directory / PREFIX_CACHE_NAME, ignore_errors=True)


async def _run_workers(config: ValidatorConfig, key: SigningKey, observer: Observer | None) -> None:
    with (
        ThreadPoolExecutor(1, "gate") as gate_executor,
        ThreadPoolExecutor(1, "review") as review_executor,
        ThreadPoolExecutor(1, "steering") as steering_executor,
        ThreadPoolExecutor(1, "gradient") as gradient_executor,
        ThreadPoolExecutor(1, "undo") as undo_executor,
    ):
        is_reachable = not has_learned_urls(config)
        while not is_reachable:  # A restore can have lost the moves of all replicas.
            async with (
                create_validator_client(config) as client,
                _suppress_transient_error("Connecting to the learned URLs"),
            ):
                await client.get_genesis()
                is_reachable = True
            async with _suppress_transient_error("Storing the replicas' URLs"):
                await store_restored_urls(config)
        async with create_validator_client(config, observer) as client:
            task = await _wait_for_task(client, config.data_directory)
            genesis = await client.get_genesis()
            workers = (
                gate_worker := Worker(config, task, gate_executor),
                Worker(config, task, review_executor, gate_worker),
                Worker(config, task, steering_executor, gate_worker),
                Worker(config, task, gradient_executor, gate_worker),
                Worker(config, task, undo_executor, gate_worker),
            )
            try:
                await _Validator(config, key, client, genesis, workers).serve_network()
            finally:
                for worker in workers:
                    worker.is_stopped = True


class _Validator:
    def __init__(
        self,
        config: ValidatorConfig,
        key: SigningKey,
        client: NetworkClient,
        genesis: Genesis,
        workers: tuple[Worker, ...],
    ) -> None:
        self._directory = config.data_directory
        self._secret_path = config.secret_data
        self._key = key
        self._client = client
        self._workers = workers
        self._gate_worker, self._review_worker, self._steering_worker = workers[:3]
        self._gradient_worker, self._undo_worker = workers[3:]
        self._recent = RecentWeights(genesis.weights.size_bytes)
        self._lost_versions = LostVersions(client)
        self._recorder = DeltaRecorder(
            client,
            self._create_reader,
            self._lost_versions,
            self._directory / "sketches.sqlite",
            may_run=self._review_worker.may_run,
        )
        self._head_reader = self._create_reader("weights", updates_recent=True)
        self._segments = SegmentPrefetcher(client, self._directory / "uploads")
        self._gated_version = 0  # What this validator's latest gate would have appended.
        self._is_gating = asyncio.Event()
        self._load = LoadPolicy()
        self._segment_bytes = 1  # Of the largest segment of the latest job.
        self._disk_error_workers: set[Worker] = set()  # Without a completed job since that error.
        self._health = ValidatorHealth(client, workers, genesis.weights.size_bytes)

    async def serve_network(self) -> None:
        await run_until_first_exit(self._run_loops(), self._health.report_problems())

    async def _run_loops(self) -> None:
        gate_worker, review_worker = self._gate_worker, self._review_worker
        await self._wait_for_secret(review_worker)
        client, segments = self._client, self._segments
        review_reader = self._create_reader("review-weights")
        terms = TermsReader(client, self._directory / "metrics", gate_worker.runner.manifest)
        gradients = GradientCache(self._create_reader("anchor-weights"))
        gates = GateRunner(
            client,
            gate_worker,
            self._head_reader,
            terms,
            segments,
            gradients,
            CopySources(client, gate_worker, self._head_reader, self._recorder),
        )
        auditor = Auditor(client, self._recorder)
        reviews = JobRunner(client, review_worker, review_reader, terms, gradients, auditor)
        steering_reader = self._create_reader("steering-weights")
        steering = SteeringRunner(client, self._key, self._steering_worker, steering_reader, terms)
        undos = UndoRunner(
            client,
            self._key,
            self._undo_worker,
            self._head_reader,
            lambda: self._create_reader("undo-weights", LostVersions(client)),
        )
        evaluator = Evaluator(client, self._gradient_worker, self._create_reader("average-weights"))
        for worker in self._workers[2:]:
            await self._wait_for_secret(worker)
        # The leader assigns turns once a validator polls, so the first poll waits for the replay.
        await self._prepare_gates(gates, terms)
        review_worker.copy_backend(gate_worker)
        await self._prepare_gradient(gradients)
        _logger.info("Ready for jobs.")
        usage = UsageRecorder(self._directory)
        try:
            await run_until_first_exit(
                self._follow_head(gates),
                self._prefetch_terms(terms),
                self._record_deltas(terms),
                self._retry_deltas(terms, auditor),
                self._refresh_gradients(gradients),
                self._prefetch_segments(),
                self._serve_jobs(gates, (JobKind.GATE,), usage),
                self._serve_jobs(undos, (JobKind.UNDO,), usage),
                self._serve_jobs(evaluator, (JobKind.EVALUATION,), usage),
                self._serve_jobs(reviews, _REVIEW_KINDS, usage),
                self._serve_jobs(steering, (JobKind.STEERING,), usage),
            )
        finally:
            await segments.discard_segments()

    def _create_reader(
        self,
        directory_name: str,
        lost_versions: LostVersions | None = None,
        *,
        updates_recent: bool = False,
    ) -> VersionReader:
        directory = self._directory / directory_name
        lost_versions = lost_versions or self._lost_versions
        return VersionReader(
            self._client, directory, self._recent, lost_versions, updates_recent=updates_recent
        )

    async def _wait_for_secret(self, worker: Worker) -> None:
        """Load the dataset that the ledger commits to, for `worker` and for gates."""
        client, logged_message = self._client, ""
        while True:
            async with _suppress_transient_error("Loading the secret dataset"):
                secret_data_hash = (await client.get_status()).secret_data_hash
                task_name = (await client.get_genesis()).task.name
                try:
                    require_network_extras(task_name, (await client.get_recipe()).epsilon)
                    await self._gate_worker.load_secret(secret_data_hash)
                    return await worker.load_secret(secret_data_hash)
                except (ConfigError, TaskError) as error:
                    await client.report_problem(  # It is public, unlike the error's text.
                        f"Its secret_data is absent, invalid or different, but the ledger commits "
                        f"to {secret_data_hash}. Its log has the cause and the path."
                    )
                    # Without a rotation, no dataset is on its way: the configuration is wrong.
                    # A restore can have lost a rotation, which the operator then repeats.
                    genesis_hash = (await client.get_genesis()).task.secret_data_hash
                    if secret_data_hash == genesis_hash and not has_rotated_data(self._secret_path):
                        raise
                    if logged_message != (logged_message := str(error)):
                        _logger.error("Taking no jobs: %s", error)
                await asyncio.sleep(_RETRY_DELAY_S)

    async def _prepare_gates(self, runner: GateRunner, terms: TermsReader) -> None:
        _logger.info("Replaying the recent versions.")
        while True:
            async with self._recover_from_failure("Replaying the recent versions", runner.worker):
                await runner.follow_head((await self._client.get_head()).version)
                # Other validators have advanced the head meanwhile.
                version, head = await self._load_head()
                await self._recorder.index_versions(version, (await terms.fetch_terms()).metric)
                return await runner.prepare_worker(version, head)

    async def _prepare_gradient(self, gradients: GradientCache) -> None:
        """A new chain starts once a validator polls, and its first audit needs a gradient."""
        async with self._recover_from_failure("Computing the secret gradient", self._review_worker):
            if (await self._client.get_head()).version == 0:
                await gradients.refresh_gradient(self._review_worker, 0)

    async def _load_head(self) -> tuple[int, Weights]:
        head = await self._client.get_head()
        _, weights = await self._head_reader.get_weights(head.version, head.weights_hash)
        return head.version, weights

    async def _follow_head(self, gates: GateRunner) -> NoReturn:
        """Stay near the head, so that this validator can take over the gates at once."""
        while True:
            async with _suppress_transient_error("Following the head"):
                await gates.follow_head(version := (await self._client.get_head()).version)
                if version > self._gated_version:
                    self._is_gating.clear()
                await asyncio.sleep(_HEAD_POLL_INTERVAL_S)

    async def _prefetch_terms(self, terms: TermsReader) -> NoReturn:
        while True:
            async with _suppress_transient_error("Prefetching the metric"):
                status = await self._client.get_status()
                self._load.record_status(status, (await terms.fetch_terms(status)).steering.version)
                await asyncio.sleep(_BACKGROUND_POLL_INTERVAL_S)

    async def _record_deltas(self, terms: TermsReader) -> NoReturn:
        while True:
            async with _suppress_transient_error("Recording the versions' deltas"):
                version = (await self._client.get_head()).version
                await self._recorder.record_versions(version, (await terms.fetch_terms()).metric)
                await asyncio.sleep(_BACKGROUND_POLL_INTERVAL_S)

    async def _retry_deltas(self, terms: TermsReader, auditor: Auditor) -> NoReturn:
        delay_s = _BACKGROUND_POLL_INTERVAL_S
        while True:
            await asyncio.sleep(delay_s)
            async with _suppress_transient_error("Recording the skipped versions' deltas"):
                delay_s = min(2 * delay_s, _MAX_ARCHIVE_RETRY_DELAY_S)
                version = (await self._client.get_head()).version
                metric = (await terms.fetch_terms()).metric
                await auditor.fetch_signatures(self._gate_worker, version, metric)
                is_busy = self._recorder.is_replaying or self._load.is_overloaded
                if is_busy or not await self._recorder.retry_versions(version, metric):
                    delay_s = _BACKGROUND_POLL_INTERVAL_S

    async def _refresh_gradients(self, gradients: GradientCache) -> NoReturn:
        worker, is_first = self._gradient_worker, True
        while True:
            async with self._recover_from_failure("Computing the secret gradient", worker):
                if worker.secret_data_hash != self._gate_worker.secret_data_hash:
                    await self._wait_for_secret(worker)
                worker.copy_backend(self._gate_worker)
                status = await self._client.get_status()
                lag = status.audit_backlog if is_first else 0  # The first serves those audits too.
                await gradients.refresh_gradient(
                    worker, max(status.version - lag, 0), is_overloaded=self._load.is_overloaded
                )
                is_first = False
                await asyncio.sleep(_BACKGROUND_POLL_INTERVAL_S)

    async def _prefetch_segments(self) -> NoReturn:
        while True:
            await self._is_gating.wait()
            async with _suppress_transient_error("Prefetching segments"):
                await self._segments.prefetch_segments()
            if not self._is_gating.is_set():
                await self._segments.discard_segments()

    async def _serve_jobs(
        self, runner: _Runner, kinds: tuple[JobKind, ...], usage: UsageRecorder
    ) -> NoReturn:
        worker = runner.worker
        while True:
            async with self._recover_from_failure("Processing a job", worker):
                await self._health.wait_until_healthy()
                try:
                    job = await self._poll_job(runner, kinds)
                except RequestError as error:
                    if error.code is not ErrorCode.SECRET_OUTDATED:
                        raise
                    await self._wait_for_secret(worker)
                    _logger.info("Switched to the secret dataset %s.", worker.secret_data_hash)
                    continue
                if job is not None:
                    if worker in self._workers[2:]:
                        worker.copy_backend(self._gate_worker)
                    await run_until_first_exit(
                        self._complete_job(runner, job),
                        self._renew_lease(job, kinds),
                        *([self._wait_until_undo_ends(job)] if job.undo else []),
                        *(
                            [self._wait_until_deferred(job)]
                            if job.kind is JobKind.EVALUATION
                            else []
                        ),
                        self._health.watch_progress(f"Job {job.job_id}"),
                    )
                    self._disk_error_workers.discard(worker)
                    usage.record_job(sum(item.forward_count for item in self._workers))

    async def _poll_job(self, runner: _Runner, kinds: tuple[JobKind, ...]) -> Job | None:
        """Prepare the next gate during the poll, or an unprepared validator would take it."""
        is_replaying = self._recorder.is_replaying
        kinds = tuple(
            item for item in kinds if self._load.allows_job(item, is_replaying=is_replaying)
        )
        if not kinds:
            await asyncio.sleep(_RETRY_DELAY_S)
            return None
        poll = asyncio.create_task(
            self._client.poll_job(secret_data_hash=runner.worker.secret_data_hash, kinds=kinds)
        )
        try:
            if isinstance(runner, GateRunner):
                with self._pause_background_work():
                    await runner.prepare_next_gate()
            return await poll
        finally:
            poll.cancel()

    @contextmanager
    def _pause_background_work(self) -> Iterator[None]:
        with ExitStack() as stack:
            for worker in self._workers[1:]:
                stack.enter_context(worker.pause_evaluation())
            yield

    @asynccontextmanager
    async def _recover_from_failure(self, activity: str, worker: Worker) -> AsyncIterator[None]:
        """Only a failed self-test suspends the polls, because a submission can cause an error."""
        async with _suppress_transient_error(activity):
            try:
                yield
            except (*_FATAL_ERRORS, *_NETWORK_ERRORS, ConfigError):
                raise
            except Exception as error:  # A custom task can raise any type.
                is_disk_error = isinstance(error, OSError)
                _logger.error("%s failed: %s", activity, error, exc_info=not is_disk_error)
                await run_until_first_exit(
                    self._repeat_self_test(worker, is_disk_error),
                    self._health.watch_progress("The self-test"),
                )

    async def _repeat_self_test(self, worker: Worker, checks_disk: bool) -> None:
        """Most jobs store only a segment. After consecutive disk errors, one may need a snapshot.

        That stricter test expires, because only a job can show that it needs less space.
        """
        snapshot_end_time = time.monotonic()
        if worker in self._disk_error_workers:
            snapshot_end_time += _SNAPSHOT_TEST_DURATION_S
        if checks_disk:
            self._disk_error_workers.add(worker)
        with self._health.track_problem() as set_problem:
            while True:
                await asyncio.sleep(_RETRY_DELAY_S)
                needs_snapshot = time.monotonic() < snapshot_end_time
                size_bytes = self._recent.size_bytes if needs_snapshot else self._segment_bytes
                try:
                    if checks_disk:
                        await asyncio.to_thread(check_disk, self._directory, size_bytes)
                    return await self._run_self_test(worker)
                except _FATAL_ERRORS:
                    raise
                except Exception as error:  # noqa: BLE001
                    set_problem(f"The self-test fails: {describe_public_error(error)}", error)

    async def _run_self_test(self, worker: Worker) -> None:
        await self._wait_for_secret(worker)  # A rotation or a revert may be the remedy.
        head = await self._client.get_head()
        _, weights = await self._head_reader.get_weights(head.version, head.weights_hash)
        await worker.run_function(worker.check_evaluation, weights)

    async def _renew_lease(self, job: Job, kinds: tuple[JobKind, ...]) -> NoReturn:
        """Continue after the lease is lost too: the verdict counts if it is the first."""
        while True:
            await asyncio.sleep(_LEASE_RENEWAL_S)
            await self._health.wait_until_healthy()
            async with _suppress_transient_error(f"Renewing the lease of {job.job_id}"):
                await self._client.poll_job(job.job_id, kinds=kinds)

    async def _wait_until_undo_ends(self, job: Job) -> None:
        """Later undos wait for this job, so it must not outlast `cancel-undo` or a revert."""
        while True:
            await asyncio.sleep(_LEASE_RENEWAL_S)
            async with _suppress_transient_error(f"Checking whether {job.job_id} is due"):
                undo = (await self._client.get_status()).pending_undo
                if undo is None or undo.version != job.turn.version:
                    return

    async def _wait_until_deferred(self, job: Job) -> None:
        while self._load.allows_job(job.kind):  # noqa: ASYNC110
            await asyncio.sleep(_LEASE_RENEWAL_S)
        _logger.info("Dropping %s, because too many audits are pending.", job.job_id)

    async def _complete_job(self, runner: _Runner, job: Job) -> None:
        start_time, start_cpu_s = time.monotonic(), time.process_time()
        if submission := job.turn.submission:
            self._segment_bytes = max((item.size_bytes for item in submission.segments), default=1)
        if job.kind is JobKind.GATE:
            self._gated_version = job.turn.parent_version + 1
            self._is_gating.set()
        with self._pause_background_work() if job.kind is JobKind.GATE else nullcontext():
            try:
                verdict = await runner.run_job(job)
            except AuditDeclinedError as error:
                return _logger.info("Offering %s to other validators: %s", job.job_id, error)
        # A handoff waits for an acceptance, which costs nobody credits.
        is_acceptance = isinstance(verdict, ReportGate) and verdict.finding is None
        await verify_frozen_blobs(self._client, computes_hashes=not is_acceptance)
        _logger.info(
            "Job %s took %.3f s and %.3f CPU s: %s",
            job.job_id,
            time.monotonic() - start_time,
            time.process_time() - start_cpu_s,
            describe_verdict(verdict),
        )
        try:
            await self._client.submit_request(self._key, verdict)
        except RequestError as error:
            if error.code not in _OBSOLETE_VERDICT_CODES:
                raise
            _logger.info("The verdict of job %s is obsolete: %s", job.job_id, error)


async def _wait_for_task(client: NetworkClient, directory: Path) -> TaskSpecification:
    while True:
        try:
            if (await client.get_status()).rules_version < MIN_RULES_VERSION:
                raise NetworkUnavailableError("their leader has not upgraded the ledger's rules")
            await fetch_frozen_blobs(client, directory)
            return await fetch_task(client, directory)
        except NetworkUnavailableError as error:
            _logger.warning("Waiting for the replicas: %s", error)
            await asyncio.sleep(_RETRY_DELAY_S)


@asynccontextmanager
async def _suppress_transient_error(activity: str) -> AsyncIterator[None]:
    """Log a failure of the network or the local disk, and delay the caller's next attempt."""
    try:
        yield
    except (OSError, InvalidResponseError) as error:
        _logger.warning("%s failed: %s", activity, error)
        await asyncio.sleep(_RETRY_DELAY_S)
