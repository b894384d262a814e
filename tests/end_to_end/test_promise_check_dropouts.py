"""The promise check's scripted dropouts produce the coverage that it requires."""

import asyncio

import pytest

from benchmarks.promise_check.actors import cause_overlapping_dropouts
from benchmarks.promise_check.checker import Checker
from benchmarks.promise_check.recorder import Client, open_recorder
from mirelay.protocol.tokens import encode_invite, encode_voucher
from tests.support.waiting import TIMEOUT_S


@pytest.mark.slow
async def test_scripted_dropouts_overlap_in_the_ledger(start_network, tmp_path):
    network = await start_network(lease_ms=3000, pipeline_depth=4)
    # As in the promise check, another device polls. Otherwise the dropouts would be an outage.
    (await network.add_contributor()).start_polling()
    tokens = [encode_voucher(network.operator.issue_voucher(400)) for _ in range(60)]
    async with open_recorder(encode_invite(network.invite), tmp_path / "history") as recorder:
        await asyncio.wait_for(cause_overlapping_dropouts(recorder, tokens), TIMEOUT_S)
        entries = await Client(recorder).fetch_json("/v1/ledger?start=1")
    task = entries[0]["events"][0]["genesis"]["task"]
    task["calibration_json"] = '{"refusal_limits": {"overall": 1}}'  # The stub model has none.
    checker = Checker([{"kind": "ledger", "replica_id": 0, "entries": entries}]).check_history()
    assert checker.coverage["overlapping dropouts"] >= 1
