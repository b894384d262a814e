import asyncio
from contextlib import nullcontext
from unittest.mock import Mock

from mirelay.protocol.api import JobKind
from mirelay.validator.gates import GateRunner
from mirelay.validator.process import _Validator


async def test_gate_is_claimed_while_its_parent_is_evaluated():
    is_claimed, finished_steps = asyncio.Event(), []

    async def poll_job(**options):
        is_claimed.set()
        return "job"

    async def prepare_next_gate():
        await is_claimed.wait()
        finished_steps.append("preparation")

    validator = Mock(_client=Mock(poll_job=poll_job), _pause_background_work=nullcontext)
    runner = Mock(GateRunner, worker=Mock(), prepare_next_gate=prepare_next_gate)
    job = await asyncio.wait_for(_Validator._poll_job(validator, runner, (JobKind.GATE,)), 30)
    assert (job, finished_steps) == ("job", ["preparation"])
