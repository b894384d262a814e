"""The real contributor, with points at which a test can hold it or replace its weights."""

import asyncio
import dataclasses
from collections.abc import Callable

from mirelay.contributor.examples import UsedExamples
from mirelay.contributor.host import Contributor
from mirelay.contributor.work import WorkOptions
from tests.support.waiting import wait_until

STEP_COUNT = 24


@dataclasses.dataclass(frozen=True, kw_only=True)
class ScriptedOptions(WorkOptions):
    create_weights: Callable | None = None  # From the `Trainer`, after the last step.
    before_step: Callable | None = None  # A coroutine function.
    is_self_check_enabled: bool = True


class ScriptedContributor(Contributor):
    """Each turn has `STEP_COUNT` steps, and is submitted only while `can_submit` is set."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.can_submit, self.is_submitted = asyncio.Event(), asyncio.Event()
        self.is_uploaded = asyncio.Event()
        self.can_submit.set()
        self.step_versions = []

    async def start_session(self, turn):
        budget = await super().start_session(turn)
        return dataclasses.replace(budget, max_step_count=min(budget.max_step_count, STEP_COUNT))

    async def run_step(self):
        if self.options.before_step:
            await self.options.before_step()
        await super().run_step()
        self.step_versions.append(self.trainer.base.version)

    async def get_trained_weights(self):
        if self.options.create_weights is None:
            return await super().get_trained_weights()
        return await self.run_computation(lambda: self.options.create_weights(self.trainer))

    async def check_result(self, turn, result):
        if not self.options.is_self_check_enabled:
            return result
        return await super().check_result(turn, result)

    async def upload_result(self, turn, result):
        await super().upload_result(turn, result)
        self.is_uploaded.set()

    async def submit_result(self, turn, result):
        await self.can_submit.wait()
        try:
            await super().submit_result(turn, result)
        finally:  # A poll can show the submission, and cancel this call, before the receipt does.
            self.is_submitted.set()

    def count_used_examples(self):
        return len(UsedExamples(self.device.directory).ids)


class CrashingContributor(ScriptedContributor):
    """Raises `InterruptedError` at the start of its turn, which stays pending."""

    async def start_session(self, turn):
        raise InterruptedError

    async def sign_off(self):
        pass


class HeldTraining:
    """A `before_step` function that waits until the test releases it."""

    def __init__(self):
        self.is_started, self.is_released = asyncio.Event(), asyncio.Event()

    async def __call__(self):
        self.is_started.set()
        await self.is_released.wait()


def get_parent_weights(trainer):
    return trainer.base.weights


def create_harmful_weights(trainer):
    weights = trainer.base.weights.copy()
    weights.parameters *= -3
    return weights


async def wait_for_condition(condition):
    await wait_until(lambda: asyncio.sleep(0, condition()), bool)
