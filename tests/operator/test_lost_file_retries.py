"""How often `mirror archive` requests a file before it counts as lost."""

from unittest.mock import Mock

import pytest

from mirelay.operator import publishing


@pytest.mark.parametrize(("failure_count", "expected_keys"), [(1, []), (2, ["key"])])
async def test_slow_file_survives_an_outage_during_its_first_retry(
    monkeypatch, failure_count, expected_keys
):
    monkeypatch.setattr(publishing, "_LOST_FILE_RETRY_DELAY_S", 0.001)
    monkeypatch.setattr(publishing, "_OUTAGE_TIMEOUT_S", 0.01)
    publisher, failures = publishing.Publisher(Mock(), Mock(), is_verified=True), []

    async def request_file():
        if len(failures) < failure_count:
            failures.append("504")
            publisher._lost_file_retries["key"] = request_file

    publisher._lost_file_retries["key"], publisher._slow_keys = request_file, {"key"}
    await publisher.retry_lost_files()
    assert publisher.lost_keys == expected_keys
