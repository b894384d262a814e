"""Keeps one asyncio task running for each effect that a `ContributorCore` plans."""

import asyncio
import time
from collections.abc import Awaitable, Callable

from mirelay.contributor.core import ContributorCore
from mirelay.contributor.effects import Effect, TurnEffect
from mirelay.contributor.submission import SelfCheckError
from mirelay.protocol.errors import RequestError


class EffectRunner:
    def __init__(
        self, core: ContributorCore, execute_effect: Callable[[Effect], Awaitable[object]]
    ) -> None:
        self._core = core
        self._execute_effect = execute_effect
        self._planning_event = asyncio.Event()

    def request_planning(self) -> None:
        """Call it after changing the core."""
        self._planning_event.set()

    async def run_until(self, is_finished: Callable[[], bool]) -> None:
        """Raise the first error that the core does not handle. No task outlives this call."""
        tasks: dict[asyncio.Task[object], Effect] = {}
        running: list[Effect] = []
        try:
            while not is_finished():
                previous, running = running, self._core.plan_effects(1000 * time.monotonic())
                for task, effect in tasks.items():
                    if effect in previous and effect not in running:
                        task.cancel()
                for effect in running:
                    if effect not in previous:
                        tasks[task := asyncio.create_task(self._run_effect(effect))] = effect
                        task.add_done_callback(lambda _: self.request_planning())
                await self._planning_event.wait()
                self._planning_event.clear()
                for task in [task for task in tasks if task.done()]:
                    self._report_outcome(tasks.pop(task), task)
        finally:
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)

    async def _run_effect(self, effect: Effect) -> object:
        if effect.delay_ms:
            await asyncio.sleep(effect.delay_ms / 1000)
        return await self._execute_effect(effect)

    def _report_outcome(self, effect: Effect, task: asyncio.Task[object]) -> None:
        if task.cancelled():
            return
        now_ms, error = 1000 * time.monotonic(), task.exception()
        if isinstance(error, RequestError):
            self._core.handle_refusal(now_ms, effect, error)
        else:
            is_withdrawn = isinstance(error, SelfCheckError) and isinstance(effect, TurnEffect)
            result = error if is_withdrawn else task.result()
            self._core.handle_result(now_ms, effect, result)
