"""A validator's Prometheus metrics, derived from its exchanges with the replicas."""

from collections.abc import Iterator
from contextlib import contextmanager

from prometheus_client import (
    CollectorRegistry,
    Counter,
    Gauge,
    Histogram,
    ProcessCollector,
    start_http_server,
)

from mirelay.client.calls import Attempt, Observer
from mirelay.protocol.api import Job, JobKind, JobPoll
from mirelay.protocol.node_config import ValidatorConfig
from mirelay.protocol.tls import get_expiry_s

_JOB_BUCKETS_S = (0.5, 2, 5, 15, 30, 60, 120, 300, 600)


class ValidatorMetrics:
    def __init__(self, certificate_expiry_s: int) -> None:
        self.registry = registry = CollectorRegistry()
        ProcessCollector(registry=registry)
        expiry = Gauge("mirelay_certificate_expiry_seconds", "Unix time.", registry=registry)
        expiry.set(certificate_expiry_s)
        self._last_poll = Gauge(
            "mirelay_validator_last_poll_seconds",
            "Unix time at which the leader last accepted a poll, or 0.",
            registry=registry,
        )
        self._failures = Counter(
            "mirelay_validator_failed_requests", "Without a usable response.", registry=registry
        )
        self._job_durations = Histogram(
            "mirelay_validator_job_seconds",
            "From taking a job to asking for the next.",
            ["kind"],
            buckets=_JOB_BUCKETS_S,
            registry=registry,
        )
        for kind in JobKind:
            self._job_durations.labels(kind)
        self._started_jobs: dict[tuple[JobKind, ...], tuple[JobKind, float]] = {}

    def record_attempt(self, attempt: Attempt) -> None:
        if attempt.failure not in (None, "cancelled"):
            self._failures.inc()
        if not isinstance(attempt.request, JobPoll):
            return
        if attempt.status == 200:
            self._last_poll.set_to_current_time()
        if attempt.request.job_id is not None:
            return
        if started_job := self._started_jobs.pop(attempt.request.kinds, None):
            kind, start_time = started_job
            self._job_durations.labels(kind).observe(max(attempt.start_time - start_time, 0))
        if isinstance(attempt.response, Job):
            self._started_jobs[attempt.request.kinds] = (attempt.response.kind, attempt.end_time)


@contextmanager
def serve_metrics(config: ValidatorConfig) -> Iterator[Observer | None]:
    """Yield the observer that feeds the metrics, or None if `config.metrics` is not set."""
    if (address := config.metrics) is None:
        yield None
        return
    metrics = ValidatorMetrics(get_expiry_s(config.certificate_file.read_bytes()))
    try:
        server, _ = start_http_server(address.port, address.host, metrics.registry)
    except OSError as error:
        raise OSError(
            f"Cannot listen on metrics.host={address.host}, metrics.port={address.port}: {error}"
        ) from error
    with server:
        try:
            yield metrics.record_attempt
        finally:
            server.shutdown()
