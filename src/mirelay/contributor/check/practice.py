"""A practice turn: the real computation on the current head, with nothing submitted."""

import time

from mirelay.contributor.pay_forecast import save_collection_size
from mirelay.contributor.submission import WRONG_LABELS_WARNING, SelfCheckError
from mirelay.contributor.worker import Worker
from mirelay.protocol.types import Message

_PRACTICE_TURN_ID = 0  # Real turn ids start at 1.


class PracticeResult(Message, frozen=True):
    has_passed: bool
    message: str
    version: int
    unused_example_count: int
    examples_per_turn: int
    step_count: int
    full_step_count: int  # Of the operator's machine, on this data.
    training_s: float
    checking_s: float  # Encoding and the self-check.
    backend: str
    shortest_turn_s: float = 0.0  # The scan of the data, and the required steps.


class PracticeTurn(Worker):
    """The result never leaves this machine, so its examples stay unused."""

    step_count = 0
    progress = 0.0

    async def run(self) -> PracticeResult:
        """Raise `InsufficientDataError` before the download, if the data is too small."""
        await self.used_examples.update_from_lineage(self.client)
        await self.load_trainer()
        if self.benchmark_budget.startup_ms > (await self.client.get_parameters()).interval_ms:
            await self.measure_benchmark_budget()  # The first measurement includes imports.
        await self.head_tracker.obtain_version((await self.client.get_head()).version)
        trainer, head, terms = self.trainer, self.head_tracker.head, await self.fetch_terms()
        budget = await self.run_computation(lambda: trainer.start_session(head, terms))
        start_time, turn_s = time.monotonic(), terms.parameters.turn_duration_ms / 1000
        while self.progress < 1:
            await self.run_computation(trainer.run_step)
            self.step_count += 1
            training_s = time.monotonic() - start_time
            share = max(self.step_count / budget.max_step_count, training_s / turn_s)
            self.progress = min(share, self.step_count / budget.required_step_count)
        try:
            await self.run_computation(self._check_result)
            has_passed, message = True, "The result passes the self-check."
            if trainer.has_doubtful_labels:
                message = f"{message} {WRONG_LABELS_WARNING}"
        except SelfCheckError as error:
            has_passed, message = False, str(error)
        unused_count, turn_size = len(trainer.indices), trainer.session.used_example_count
        limit = turn_size if turn_size < unused_count else None
        save_collection_size(self.device.directory, unused_count, limit)
        return PracticeResult(
            has_passed=has_passed,
            message=message,
            version=head.version,
            unused_example_count=unused_count,
            examples_per_turn=turn_size,
            step_count=self.step_count,
            full_step_count=min(trainer.limits.step_count, budget.max_step_count),
            training_s=training_s,
            checking_s=time.monotonic() - start_time - training_s,
            backend=str(trainer.runner.training_backend),
            shortest_turn_s=self.benchmark_budget.startup_ms / 1000,
        )

    def _check_result(self) -> None:
        trainer = self.trainer
        trainer.check_result(
            trainer.encode_result(_PRACTICE_TURN_ID, trainer.get_trained_weights(), byte_share=1.0)
        )
        trainer.verify_inputs()
