import asyncio
import math

import pytest

from mirelay.replica.serving import idle_priority
from mirelay.replica.serving.traffic import TrafficQueues


async def test_crowd_does_not_run_between_the_steps_of_turn_traffic(monkeypatch):
    monkeypatch.setattr(idle_priority, "_MAX_DEFERRAL_S", math.inf)
    queues, names = TrafficQueues(), []

    async def run_steps(queue, name, step_count):
        for _ in range(step_count):
            await queue.wait_for_dispatch(name)
            names.append(name)

    crowd = [run_steps(queues.requests, "crowd", 1) for _ in range(200)]
    await asyncio.gather(*crowd, run_steps(queues.priority, "turn", 20))

    assert names == ["turn"] * 20 + ["crowd"] * 200


async def test_callback_runs_in_a_loop_that_is_never_idle():
    task = asyncio.create_task(idle_priority.wait_until_idle())
    async with asyncio.timeout(60):
        while not task.done():  # noqa: ASYNC110
            await asyncio.sleep(0)

    assert task.result() is None


async def test_backlog_of_one_queue_does_not_starve_another():
    queues, names = TrafficQueues(), []
    for _ in range(1000):
        queues.requests.enqueue("address", lambda: names.append("request"))

    await queues.handshakes.wait_for_dispatch("address")

    assert 0 < len(names) < 100


async def test_failed_callback_does_not_block_later_ones():
    errors = []
    asyncio.get_running_loop().set_exception_handler(lambda _, item: errors.append(item))
    idle_priority.call_when_idle(lambda: 1 / 0)

    await idle_priority.wait_until_idle()

    with pytest.raises(ZeroDivisionError):
        raise errors[0]["exception"]
