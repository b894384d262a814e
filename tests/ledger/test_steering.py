"""The ledger's bounds on steering reports, and the job that produces them."""

import pytest

from mirelay.protocol import commands
from mirelay.protocol.api import JobKind
from mirelay.protocol.errors import ErrorCode
from mirelay.protocol.steering import Steering
from mirelay.scheduling.jobs import JobTable
from tests.ledger.driver import HOLDER, OPERATOR, VALIDATORS, get_refusal_code
from tests.support.ledger.steering import add_versions

KINDS = (JobKind.STEERING,)


def test_reports_are_due_at_version_4_and_then_at_growing_intervals(driver):
    driver.send(OPERATOR, commands.FundPool(10**6))
    for _ in range(200):
        add_versions(driver, 1)
        job = JobTable(driver.state).take_job(0, 0, KINDS)
        revision = driver.state.steering_revision
        driver.report_steering()
        assert driver.state.steering_revision == revision + (job is not None)
    versions = [item.version for item in driver.state.steering_history]
    assert versions == [0, 4, *range(8, 128, 8), *range(128, 200, 16)]


def test_job_and_report_outlast_later_versions(driver):
    add_versions(driver, 4)
    jobs, report = JobTable(driver.state), driver.create_steering_report()
    job = jobs.take_job(0, 0, KINDS)
    add_versions(driver, 13)
    assert jobs.record_poll(0, job.job_id, 0, KINDS) == job
    earlier_id = driver.start_turn()
    driver.apply(*(driver.sign(key, report) for key in VALIDATORS))
    assert driver.state.steering_revision == 1
    assert jobs.take_job(0, 0, KINDS).turn.version == 17
    driver.void_turn(earlier_id)
    turn_ids = earlier_id, driver.start_turn()
    assert [driver.state.turns[item].steering_revision for item in turn_ids] == [0, 1]


def test_job_outlasts_the_gate_timeout(driver):
    add_versions(driver, 4)
    jobs = JobTable(driver.state)
    job = jobs.take_job(0, 0, KINDS)
    assert jobs.record_poll(0, job.job_id, 2 * driver.state.parameters.gate_timeout_ms) == job


@pytest.mark.parametrize(
    ("step", "expected"), [(1 / 2, 1 / 32), (2, 1), (1.01, 1), (0.75, 1), (0.49, 1)]
)
def test_report_can_only_keep_or_halve_the_rate(driver, step, expected):
    for _ in range(6):
        add_versions(driver, 8)
        factor = int(step * driver.state.steering.rate_factor_micros)
        driver.report_steering(rate_factor_micros=factor)
    assert driver.state.steering.rate_factor == expected


@pytest.mark.parametrize(
    "intervene",
    [
        lambda driver: driver.change_recipe(),
        lambda driver: driver.send(OPERATOR, commands.RevertVersion(4, "")),
    ],
)
def test_revert_or_recipe_change_replaces_the_running_job(driver, intervene):
    add_versions(driver, 4)
    jobs, report = JobTable(driver.state), driver.create_steering_report()
    job = jobs.take_job(0, 0, KINDS)
    intervene(driver)
    assert get_refusal_code(driver.send(VALIDATORS[0], report)) is ErrorCode.STATE_CONFLICT
    add_versions(driver, 1)
    assert jobs.record_poll(0, job.job_id, 0, KINDS) is None
    assert jobs.take_job(0, 0, KINDS).turn.version == driver.state.head.version
    driver.report_steering()
    assert driver.state.steering.version == driver.state.head.version


def test_recipe_change_keeps_or_replaces_the_record(driver):
    add_versions(driver, 4)
    driver.report_steering(rate_factor_micros=500_000)
    driver.change_recipe()
    assert driver.state.steering.rate_factor == 1 / 2
    entry = driver.change_recipe(steering=Steering(version=5))
    assert get_refusal_code(entry) is ErrorCode.STATE_CONFLICT
    driver.change_recipe(steering=Steering(version=4))
    assert driver.state.steering.rate_factor == 1


def test_contributor_cannot_steer(driver):
    add_versions(driver, 4)
    entry = driver.send(HOLDER, driver.create_steering_report())
    assert get_refusal_code(entry) is ErrorCode.UNAUTHORIZED
