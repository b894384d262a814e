"""The input of an action, and what several actions share."""

import asyncio
import contextlib
import random
from collections.abc import Callable, Collection, Iterable
from dataclasses import dataclass

from mirelay.simulation.faults.nodes import Node
from mirelay.simulation.faults.testbed import POLL_INTERVAL_S, Testbed


@dataclass(frozen=True)
class Injection:
    testbed: Testbed
    nodes: list[Node]  # All of them are running when the action starts.
    duration_s: float
    generator: random.Random
    saved_hashes: Collection[str]  # The segments that replicas must keep. It is updated in place.

    async def hold_fault(self) -> None:
        self.testbed.track_majority()
        await asyncio.sleep(self.duration_s)


async def wait_until(condition: Callable[[], bool]) -> None:
    """Poll, because the conditions are states of other processes."""
    while True:
        if condition():
            return
        await asyncio.sleep(POLL_INTERVAL_S)


def enter_contexts(
    contexts: Iterable[contextlib.AbstractContextManager[None]],
) -> contextlib.ExitStack:
    stack = contextlib.ExitStack()
    for context in contexts:
        stack.enter_context(context)
    return stack
