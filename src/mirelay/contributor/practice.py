"""A practice turn: the real computation on the current head, with nothing submitted."""

from mirelay.client.network_client import NetworkClient
from mirelay.contributor.state import Device
from mirelay.contributor.work import WorkOptions
from mirelay.contributor.worker import Worker
from mirelay.protocol.network import Parameters
from mirelay.protocol.types import Message

_PRACTICE_TURN_ID = 0  # Real turn ids start at 1.


class PracticeReport(Message, frozen=True):
    has_passed: bool
    message: str
    version: int
    unused_example_count: int
    examples_per_turn: int
    step_count: int
    full_step_count: int
    training_s: float
    upload_bytes: int
    parameters: Parameters


async def run_practice_turn(
    client: NetworkClient, device: Device, options: WorkOptions
) -> PracticeReport:
    """The result never leaves this machine, so its examples stay unused."""
    worker = Worker(client, device, options)
    trainer = await worker.load_trainer()
    parameters, head = (await client.get_genesis()).parameters, await client.get_head()
    result = await worker.compute_turn(
        _PRACTICE_TURN_ID,
        head.weights_hash,
        await worker.prepare_turn(head.version),
        parameters.turn_duration_ms / 1000,
        on_progress=lambda progress: None,
    )
    used_count = device.get_used_example_count(trainer.fingerprint)
    return PracticeReport(
        has_passed=result.encoded is not None,
        message=result.message,
        version=head.version,
        unused_example_count=trainer.example_count - used_count,
        examples_per_turn=trainer.required_count,
        step_count=result.step_count,
        full_step_count=trainer.calibration.step_count,
        training_s=result.training_s,
        upload_bytes=sum(map(len, result.encoded.segments)) if result.encoded else 0,
        parameters=parameters,
    )
