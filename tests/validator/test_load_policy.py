from types import SimpleNamespace

import pytest

from mirelay.protocol.api import JobKind
from mirelay.validator.load_policy import LoadPolicy


def create_policy(backlog, version=100, evaluated_version=0, failed_turn_count=0):
    status = SimpleNamespace(
        audit_backlog=backlog,
        parameters=SimpleNamespace(max_audit_backlog=32),
        version=version,
        evaluation=SimpleNamespace(version=evaluated_version),
        failed_turn_count=failed_turn_count,
    )
    (policy := LoadPolicy()).record_status(status, steering_version=64)
    return policy


@pytest.mark.parametrize(
    ("arguments", "expected"),
    [
        ((7,), set()),
        ((8,), {JobKind.EVALUATION, JobKind.STEERING}),
        ((8, 100, 0, 3), {JobKind.EVALUATION}),
        ((8, 128), {JobKind.EVALUATION}),
        ((8, 256), set()),
        ((8, 511, 256), {JobKind.EVALUATION}),
        ((8, 512, 256), set()),
    ],
)
def test_overload_defers_periodic_jobs_until_the_version_doubles(arguments, expected):
    policy = create_policy(*arguments)
    assert {kind for kind in JobKind if not policy.allows_job(kind)} == expected


def test_replay_defers_audits_until_the_backlog_would_stop_the_chain():
    assert not create_policy(23).allows_job(JobKind.AUDIT, is_replaying=True)
    assert create_policy(24).allows_job(JobKind.AUDIT, is_replaying=True)
