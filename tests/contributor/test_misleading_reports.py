"""`check` and `contribute` name the real cause, and a remedy, of what stops them."""

import asyncio
import time
from types import SimpleNamespace

import pytest

from mirelay.cli.activities import ContributorActivity
from mirelay.contributor import effects
from mirelay.contributor.check import findings
from mirelay.contributor.check.link_probe import measure_link
from mirelay.contributor.examples import UsedExamples
from mirelay.contributor.host import Contributor
from mirelay.contributor.state import StateError
from mirelay.protocol.api import QueueState
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.replica.serving.pacing import INITIAL_BYTES_PER_S, BulkPacer
from tests.contributor.network import open_device
from tests.support.contributor.core import Device


@pytest.mark.parametrize(("age_ms", "expected"), [(0, "Another machine"), (60_000, "not answer")])
async def test_refused_second_machine_reports_no_outage(network, age_ms, expected):
    scripted, now_ms = Device(), 1000 * time.monotonic()
    scripted.now_ms = now_ms - 3_600_000
    scripted.receive_reply(QueueState.WAITING)
    error = RequestError(ErrorCode.ACCOUNT_IN_USE, "Another device is online.")
    scripted.core.handle_refusal(now_ms - age_ms, scripted.find_effect(effects.SendPoll), error)
    async with open_device(await network.create_account()) as (client, device):
        contributor = Contributor(client, device, network.create_options())
        contributor.core = scripted.core
        assert expected in ContributorActivity(contributor).get_activity().headline


@pytest.mark.slow
@pytest.mark.parametrize("content", [b"", b'{"device_id": "\xff"}'])
async def test_damaged_device_file_is_replaced(network, content):
    state = await network.create_account()
    (state.path / "device.json").write_bytes(content)
    (turn,) = await network.contribute(state)
    assert turn.version == 1


async def test_empty_record_of_used_examples_names_a_remedy(network):
    state = await network.create_account()
    state.used_examples_path.touch()
    with pytest.raises(StateError, match="Restore it from a copy, or delete it"):
        UsedExamples(state)


async def test_link_probe_learns_the_paced_rate(network):
    assert 0 < await measure_link(network.client, 0) < 10 * INITIAL_BYTES_PER_S


async def test_paced_rate_is_the_share_beside_the_waiting_downloads(monkeypatch):
    monkeypatch.setattr("mirelay.replica.serving.pacing.time", SimpleNamespace(monotonic=lambda: 0))
    pacer = BulkPacer()
    pacer.set_rate(1_000_000, download_count=99)
    tasks = [asyncio.create_task(pacer.acquire_bytes(10**6)) for _ in range(99)]
    await asyncio.sleep(0)
    assert pacer.estimate_share_bytes_per_s() == 10_000
    for task in tasks:
        task.cancel()


@pytest.mark.parametrize(
    ("paced_bytes_per_s", "verdict"),
    [(120_000, findings.Verdict.WARNING), (8_000_000, findings.Verdict.FAILED)],
)
def test_download_fails_only_if_the_link_limits_it(paced_bytes_per_s, verdict):
    requirements = SimpleNamespace(
        min_download_bytes_per_s=1_250_000, chain_bytes_per_s=10**6, snapshot_bytes=800_000_000
    )
    assert findings.assess_download(100_000, requirements, paced_bytes_per_s).verdict is verdict
