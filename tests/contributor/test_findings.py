import pytest
from msgspec.structs import replace

from mirelay.contributor.check import findings
from mirelay.contributor.check.findings import Verdict
from mirelay.contributor.requirements import Limits, LinkRequirements, Requirements
from mirelay.weights.manifest import Manifest, TensorRole, TensorSpec
from tests.deterministic.network_definition import create_genesis
from tests.support.contributor.findings import RESULT, TERMS

MBIT_S = 125_000


@pytest.fixture
def requirements():
    genesis = create_genesis(1, TERMS)
    weights = replace(genesis.weights, size_bytes=800_000_000)
    return Requirements(replace(genesis, weights=weights), TERMS)


@pytest.mark.parametrize(
    ("fields", "verdict"),
    [
        ({}, Verdict.OK),
        ({"step_count": 150}, Verdict.WARNING),
        ({"checking_s": 60.0}, Verdict.WARNING),
        ({"step_count": 7}, Verdict.FAILED),
        ({"checking_s": 111.0}, Verdict.FAILED),
    ],
)
def test_slow_machine_gets_a_remedy(fields, verdict):
    finding = findings.assess_speed(replace(RESULT, **fields), TERMS)
    assert (finding.verdict, finding.remedy is None) == (verdict, verdict is Verdict.OK)


@pytest.mark.parametrize(
    ("download_mbit_s", "upload_mbit_s", "verdict"),
    [(100, 20, Verdict.OK), (5, 2, Verdict.WARNING), (2, 0.5, Verdict.FAILED)],
)
def test_link_verdicts_at_200_million_parameters(download_mbit_s, upload_mbit_s, verdict):
    manifest = Manifest((TensorSpec("weight", (20_000, 10_000), "float32", TensorRole.PARAMETER),))
    requirements = LinkRequirements(create_genesis(1, TERMS), TERMS, manifest)
    assert findings.assess_download(download_mbit_s * MBIT_S, requirements).verdict is verdict
    assert findings.assess_upload(upload_mbit_s * MBIT_S, requirements).verdict is verdict


@pytest.mark.parametrize(
    ("chain_mbit_s", "download_mbit_s", "is_refused"),
    [(15.6, 22, False), (15.6, 19, True), (4, 10, False), (30, 25, True)],
)
def test_download_must_outpace_the_chain_within_a_call(chain_mbit_s, download_mbit_s, is_refused):
    manifest = Manifest((TensorSpec("weight", (5000, 5000), "float32", TensorRole.PARAMETER),))
    terms = replace(TERMS, turn_duration_ms=20_000)
    genesis = create_genesis(1, terms)
    genesis = replace(genesis, weights=replace(genesis.weights, size_bytes=10**8))
    requirements = LinkRequirements(genesis, terms, manifest, chain_mbit_s * MBIT_S)
    finding = findings.assess_download(download_mbit_s * MBIT_S, requirements)
    assert (finding.verdict is Verdict.FAILED) == is_refused


def test_disk_limit_that_the_remedy_names_is_accepted(requirements):
    min_bytes, default_bytes = requirements.min_disk_bytes, requirements.compute_disk_bytes(None)
    finding = findings.assess_disk(default_bytes, min_bytes, available_bytes=3 * 10**9)
    disk_bytes = round(float(finding.remedy.split("--max-disk ")[1].split(",")[0]) * 1e9)
    requirements.check_limits(Limits(disk_bytes=disk_bytes))
    assert finding.verdict is Verdict.WARNING
    assert requirements.compute_disk_bytes(disk_bytes) == disk_bytes < 3 * 10**9


@pytest.mark.parametrize("size_bytes", [8_000_000, 800_000_000])
def test_four_times_the_size_of_the_model_is_enough_disk(size_bytes):
    terms = replace(TERMS, max_upload_bytes=size_bytes // 4)
    genesis = create_genesis(1, terms)
    genesis = replace(genesis, weights=replace(genesis.weights, size_bytes=size_bytes))
    assert Requirements(genesis, terms).min_disk_bytes <= 4 * size_bytes
    assert Requirements(genesis, terms).compute_disk_bytes(None) <= 4 * size_bytes
