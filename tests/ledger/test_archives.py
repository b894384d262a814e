import random

import msgspec
import pytest

from mirelay.ledger import lineage
from mirelay.ledger.lineage import CHECKPOINT_INTERVAL, get_base_version, is_checkpoint
from mirelay.ledger.rules import archives
from mirelay.protocol import commands, events
from mirelay.protocol.errors import ErrorCode
from mirelay.protocol.records import Archive, ArchivePolicy, Version
from tests.ledger.driver import HOLDER, OPERATOR, get_events, get_refusal_code

URL, OTHER_URL = "https://archive.invalid", "https://other.invalid"
SECOND_URL = "https://second.invalid"


@pytest.fixture
def send_archive(driver, monkeypatch):
    """Versions 1 to 5 are paid, and version 6 is open. The function returns the refusal."""
    monkeypatch.setattr(archives, "CHECKPOINT_INTERVAL", 2)
    for _ in range(5):
        driver.report_audit(driver.complete_turn())
        driver.advance_time(driver.state.parameters.window_ms + 1)
    driver.complete_turn()

    def send_request(
        url, version_count, first_verified_version, key=OPERATOR, second_url=SECOND_URL
    ):
        archive = Archive(url, version_count, second_url)
        request = commands.ArchiveVersions(archive, first_verified_version)
        entry = driver.send(key, request)
        return None if get_events(entry, events.VersionsArchived) else get_refusal_code(entry)

    return send_request


def test_archive_ends_at_a_checkpoint_before_every_open_turn(send_archive):
    assert send_archive(URL, 4, 0, HOLDER) is ErrorCode.UNAUTHORIZED
    refusals = [send_archive(URL, version_count, 0) for version_count in (8, 6, 3, 4, 2)]
    assert [code is None for code in refusals] == [False, False, False, True, False]


def test_archive_never_has_an_unverified_version(driver, send_archive):
    assert send_archive(URL, 4, 2) is ErrorCode.STATE_CONFLICT
    assert send_archive(URL, 2, 0) is None
    assert send_archive(OTHER_URL, 4, 2) is ErrorCode.STATE_CONFLICT
    assert send_archive(URL, 4, 2) is None
    assert send_archive(OTHER_URL, 4, 0) is None
    assert driver.state.archive == Archive(OTHER_URL, 4, SECOND_URL)
    assert send_archive(OTHER_URL, 4, 4, second_url=URL) is ErrorCode.STATE_CONFLICT


def test_policy_delegates_only_its_own_terms(driver, send_archive):
    def set_policy(keep_count):
        policy = keep_count and ArchivePolicy((URL, SECOND_URL), keep_count, HOLDER.public_key)
        return driver.send(OPERATOR, commands.SetArchivePolicy(policy))

    set_policy(4)
    for request in (commands.SetArchivePolicy(None), commands.SetMirrors((URL,))):
        assert get_refusal_code(driver.send(HOLDER, request)) is ErrorCode.UNAUTHORIZED
    assert send_archive(OTHER_URL, 2, 0, HOLDER) is ErrorCode.UNAUTHORIZED
    assert send_archive(URL, 4, 0, HOLDER) is ErrorCode.UNAUTHORIZED  # It would keep 3 versions.
    assert send_archive(URL, 2, 2, HOLDER) is ErrorCode.STATE_CONFLICT
    assert send_archive(URL, 2, 0, HOLDER) is None
    set_policy(None)
    assert send_archive(URL, 4, 2, HOLDER) is ErrorCode.UNAUTHORIZED
    set_policy(3)
    assert send_archive(URL, 4, 2, HOLDER) is None


@pytest.mark.parametrize("second_url", [None, URL])
def test_archive_with_one_store_is_refused(send_archive, second_url):
    assert send_archive(URL, 4, 0, second_url=second_url) is ErrorCode.STATE_CONFLICT


def test_released_archive_record_keeps_its_encoding():
    data = b'{"url":"https://archive.invalid","version_count":128}'
    archive = msgspec.json.decode(data, type=Archive)
    assert (archive.urls, msgspec.json.encode(archive)) == ((URL,), data)


def test_restores_do_not_extend_the_distance_to_a_checkpoint():
    generator, distances = random.Random(0), [0]
    for number in range(1, 20 * CHECKPOINT_INTERVAL):
        is_restore = number % (2 * CHECKPOINT_INTERVAL) == 2 or generator.random() < 0.002
        restored_version = max(number - generator.randint(2, 6), 0) if is_restore else None
        record = Version(number, number - 1, "", restored_version=restored_version)
        distances.append(0 if is_checkpoint(record) else distances[get_base_version(record)] + 1)
    assert max(distances) == CHECKPOINT_INTERVAL - 1
    assert distances.count(0) < 40


@pytest.mark.parametrize(
    ("snapshot_bytes", "expected"), [(1000, 128), (100_000_000, 512), (800_000_000, 1024)]
)
def test_checkpoints_are_spaced_by_bytes(driver, snapshot_bytes, expected):
    parameters = msgspec.structs.replace(driver.state.parameters, max_upload_bytes=4_000_000)
    assert lineage.compute_retention_interval(snapshot_bytes, parameters) == expected
