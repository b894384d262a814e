"""A practice turn: the real computation on the current head, with nothing submitted."""

import asyncio
import time

from mirelay.client.network_client import NetworkClient
from mirelay.client.synchronizer import WeightsSynchronizer
from mirelay.contributor.spilling import spill_weights
from mirelay.contributor.state import Device
from mirelay.contributor.work import Parent, WorkOptions
from mirelay.contributor.worker import Worker
from mirelay.protocol.network import Parameters
from mirelay.protocol.types import Message
from mirelay.weights.model_weights import Weights
from mirelay.weights.segment import SegmentError, encode_turn

_PRACTICE_TURN_ID = 0  # Real turn ids start at 1.


class PracticeResult(Message, frozen=True):
    has_passed: bool
    message: str
    version: int
    unused_example_count: int
    examples_per_turn: int
    step_count: int
    full_step_count: int
    training_s: float
    checking_s: float  # Encoding and the self-check.


class PracticeTurn:
    """The result never leaves this machine, so its examples stay unused."""

    def __init__(self, client: NetworkClient, device: Device, options: WorkOptions) -> None:
        self._client = client
        self._directory = device.directory.weights_directory
        self.worker = Worker(client, device, options)
        self.synchronizer = WeightsSynchronizer(
            client, self._directory, max_disk_bytes=options.max_cache_bytes
        )

    async def run(self, parameters: Parameters) -> PracticeResult:
        """Raise `InsufficientDataError` before the download, if the data is too small."""
        worker = self.worker
        await worker.used_examples.update_from_lineage(self._client)
        trainer = await worker.load_trainer()
        head = await self._client.get_head()
        parent = Parent(head.weights_hash, [await self.synchronizer.get_weights(head.version)])

        def apply_codec(weights: Weights) -> Weights:
            bits = parameters.bits_per_parameter
            _, decoded = encode_turn(
                parent.weights, head.weights_hash, _PRACTICE_TURN_ID, weights, bits
            )
            return decoded

        # A real turn spills its parent too, and keeps one copy in memory for its stream.
        resident_copy = await asyncio.to_thread(spill_weights, parent.weights, self._directory)
        training = await worker.start_training(parent, parameters.turn_duration_ms / 1000)
        try:
            trained, _ = await training.take_result()
            start_time = time.monotonic()
            del resident_copy
            child = await asyncio.to_thread(apply_codec, trained)
            del trained  # The self-check needs two more copies.
            result = await worker.run_computation(
                lambda: trainer.check_child(parent.weights, child, apply_codec)
            )
            has_passed, message = result.should_submit, result.message
        except SegmentError as error:
            has_passed, message = False, f"The trained weights cannot be encoded: {error}."
        finally:
            worker.discard_training()
        return PracticeResult(
            has_passed=has_passed,
            message=message,
            version=head.version,
            unused_example_count=len(trainer.list_unused_indices(worker.used_examples.ids)),
            examples_per_turn=trainer.required_count,
            step_count=training.step_count,
            full_step_count=trainer.calibration.step_count,
            training_s=training.elapsed_s,
            checking_s=time.monotonic() - start_time,
        )
