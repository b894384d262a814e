from mirelay.client.calls import Attempt
from mirelay.protocol.api import Job, JobKind, JobPoll
from mirelay.validator.metrics import ValidatorMetrics


def create_poll(time_s, job_id=None, **fields):
    return Attempt(
        method="POST",
        path="/internal/v1/jobs",
        replica_id=0,
        start_time=time_s,
        end_time=time_s + 1,
        min_index=0,
        request=JobPoll("0" * 64, job_id),
        **fields,
    )


def test_job_lasts_from_its_poll_to_the_next_poll_for_work():
    metrics, job = ValidatorMetrics(0), Job("gate-1", JobKind.GATE, None)
    get_value = metrics.registry.get_sample_value
    metrics.record_attempt(create_poll(0, failure="refused"))
    assert get_value("mirelay_validator_last_poll_seconds") == 0
    metrics.record_attempt(create_poll(10, status=200, response=job))
    metrics.record_attempt(create_poll(12, job.job_id, status=200, response=job))
    for time_s in (15, 20):
        metrics.record_attempt(create_poll(time_s, status=200))
    assert get_value("mirelay_validator_job_seconds_sum", {"kind": "gate"}) == 4
    assert get_value("mirelay_validator_failed_requests_total") == 1
    assert get_value("mirelay_validator_last_poll_seconds") > 0
