"""A contributor and a validator that speak the real protocol and do what the test says."""

import asyncio
import itertools

import numpy as np
from msgspec.structs import replace

from mirelay.client.network_client import NetworkClient
from mirelay.client.synchronizer import WeightsSynchronizer
from mirelay.client.transfers import upload_segment
from mirelay.protocol import commands
from mirelay.protocol.api import NO_TURN_ID, JobKind, Presence, SlotState
from mirelay.protocol.commands import GateDecision
from mirelay.protocol.config_files import load_config
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.network import Role
from mirelay.protocol.node_config import ValidatorConfig
from mirelay.protocol.signing import SigningKey
from mirelay.protocol.steering import Steering
from mirelay.protocol.subjects import compute_subject_hash
from mirelay.protocol.tls_contexts import create_client_context
from mirelay.storage.keys import load_key
from mirelay.validation.undo import subtract_delta
from mirelay.weights.scaling import scale_child
from mirelay.weights.segment import create_child, encode_turn
from tests.support.findings import FULL_SCORE, GATE_FINDINGS, HARM
from tests.support.waiting import TIMEOUT_S, wait_until

_POLL_INTERVAL_S = 0.1


class _Poller:
    """Polls in the background while online. A wait raises the error that ended the polling."""

    def __init__(self):
        self._task = None
        self._polled = asyncio.Event()

    def start_polling(self):
        self._task = self._task or asyncio.create_task(self._poll_forever())

    async def stop_polling(self):
        if task := self._task:
            self._task = None
            task.cancel()
            await asyncio.wait([task])
            if not task.cancelled():
                task.result()

    async def _poll_forever(self):
        try:
            while True:
                await self.send_poll()
                self._polled.set()
                await asyncio.sleep(_POLL_INTERVAL_S)
        finally:
            self._polled.set()

    async def _wait_for_poll(self, condition):
        async with asyncio.timeout(TIMEOUT_S):
            while not condition():
                if self._task.done():
                    self._task.result()
                self._polled.clear()
                await self._polled.wait()


class ScriptedContributor(_Poller):
    """Submits a random delta through the real codec."""

    noise_scale = 0.01

    def __init__(self, client, cache_directory):
        super().__init__()
        self.client = client
        self.key = SigningKey.generate()
        self.account_id = self.key.public_key
        self._synchronizer = WeightsSynchronizer(client, cache_directory)
        self._sequences = itertools.count(1)
        self.reply = None
        self._is_ready = self._is_trained = False
        self._turn_id = 0

    async def send_request(self, request):
        return await self.client.submit_request(self.key, request)

    async def try_request(self, request):
        """Return None if `request` was applied, and otherwise the code of its refusal."""
        try:
            await self.send_request(request)
        except RequestError as error:
            return error.code
        return None

    async def get_balance(self):
        return (await self.client.get_account(self.account_id)).balance

    async def send_poll(self):
        def create_presence():
            # Without a weights hash the device is online, but receives no assignment.
            has_head = self.reply and (self._is_ready or self._is_trained)
            return Presence(
                "device",
                next(self._sequences),
                self.reply.head_hash if has_head else None,
                None if self._is_ready else self._turn_id or None,
                float(self._is_trained),
            )

        try:
            self.reply = await self.client.send_presence(self.key, create_presence)
        except RequestError as error:
            if error.code is not ErrorCode.STALE_SEQUENCE:
                raise
            # A copy on another route overtook this poll. The real client also polls again.
            self.reply = await self.client.send_presence(self.key, create_presence)
        if self.reply.turn is not None and self.reply.turn.turn_id > self._turn_id:
            self._turn_id, self._is_ready = self.reply.turn.turn_id, False

    async def start_turn(self):
        """Queue if necessary, and return the assigned turn. Heartbeats continue."""
        if (await self.client.get_account(self.account_id)).ticket is None:
            await self.send_request(commands.JoinQueue())
        self._is_ready, self._is_trained = True, False
        self.start_polling()
        await self._wait_for_poll(lambda: not self._is_ready)
        return await self.client.get_turn(self._turn_id)

    async def wait_for_slot(self):
        """Report that the training is complete, and return once the leader permits a submission."""
        self._is_trained = True
        await self._wait_for_poll(lambda: self.reply.slot is SlotState.SUBMIT)

    async def encode_delta(self, turn):
        """Return the segments, and the hash of the weights that they decode to."""
        parent = await self._synchronizer.get_weights(turn.parent_version)
        trained = parent.copy()
        generator = np.random.default_rng(turn.turn_id)
        trained.parameters += self.noise_scale * generator.standard_normal(
            len(trained.parameters), np.float32
        )
        bits = (await self.client.get_genesis()).parameters.bits_per_parameter
        segments, child = encode_turn(parent, turn.parent_hash, turn.turn_id, trained, bits)
        return segments, child.compute_hash()

    async def upload_turn(self, turn):
        """Upload a child of the head, and return the request that submits it."""
        head = await self.client.get_head()
        turn = replace(turn, parent_version=head.version, parent_hash=head.weights_hash)
        segments, weights_hash = await self.encode_delta(turn)
        references = [
            await upload_segment(self.client, self.key, turn.turn_id, turn.parent_version, item)
            for item in segments
        ]
        return commands.SubmitTurn(
            turn.turn_id, turn.parent_version, turn.parent_hash, tuple(references), weights_hash
        )

    async def submit_turn(self, turn):
        await self.send_request(await self.upload_turn(turn))


class ScriptedValidator(_Poller):
    """Uses validator 0's real keys. Each report waits until the leader offers that job."""

    def __init__(self, layout, cache_directory):
        super().__init__()
        config = load_config(layout.get_config_path(Role.VALIDATOR, 0), ValidatorConfig)
        invite = layout.load_invite()
        self.key = load_key(config.signing_key_file)
        self.urls = tuple(peer.internal_url for peer in config.replicas)
        self.ssl_context = create_client_context(
            invite.ca_pem, config.certificate_file, config.tls_key_file
        )
        self.client = NetworkClient(
            replace(invite, urls=self.urls),
            ssl_context=self.ssl_context,
            timeout_s=TIMEOUT_S,
            is_internal=True,
        )
        self._synchronizer = WeightsSynchronizer(self.client, cache_directory)
        self._offered_jobs = {}

    async def send_poll(self):
        kinds = tuple(set(JobKind) - {JobKind.EVALUATION, JobKind.STEERING})
        if job := await self.client.poll_job(kinds=kinds):
            self._offered_jobs[job.job_id] = job

    async def report_gate(self, turn_id, decision=GateDecision.ACCEPT, scale_percent=100):
        """Check that the stored segments decode to the submitted hash, then report `decision`."""
        turn = (await self._wait_for_job(f"gate-{turn_id}")).turn
        parent = await self._synchronizer.get_weights(turn.parent_version)
        segments = await self._synchronizer.get_segments(
            turn.parent_version + 1, turn.submission.segments
        )
        weights = create_child(parent, segments, parent_hash=turn.parent_hash, turn_id=turn_id)
        assert weights.compute_hash() == turn.submission.weights_hash
        result = scale_percent, scale_child(parent, weights, scale_percent).compute_hash()
        await self.send_request(
            commands.ReportGate(
                turn_id, compute_subject_hash(turn), GATE_FINDINGS[decision], *result
            )
        )

    async def report_audit(self, turn_id):
        subject_hash = compute_subject_hash((await self._wait_for_job(f"audit-{turn_id}")).turn)
        await self.send_request(commands.ReportAudit(turn_id, subject_hash, FULL_SCORE))

    async def report_challenge(self, challenge_id, *, is_upheld):
        job = await self._wait_for_job(f"challenge-{challenge_id}")
        subject_hash = compute_subject_hash(job.turn, job.challenge)
        await self.send_request(
            commands.ReportChallenge(challenge_id, subject_hash, is_upheld, HARM)
        )
        if is_upheld:
            await self.report_confirmation(f"challenge-{challenge_id}", HARM)

    async def report_confirmation(self, job_suffix, finding):
        job = await self._wait_for_job(f"confirmation-{job_suffix}")
        subject_hash = compute_subject_hash(job.turn, job.challenge)
        challenge_id = job.challenge and job.challenge.challenge_id
        await self.send_request(
            commands.ReportConfirmation(job.turn.turn_id, subject_hash, finding, challenge_id)
        )

    async def report_steering(self, revision, metric_data):
        turn = (
            await wait_until(lambda: self.client.poll_job(kinds=(JobKind.STEERING,)), bool)
        ).turn
        metric = await upload_segment(self.client, self.key, NO_TURN_ID, 0, metric_data)
        steering = Steering(version=turn.version, metric=metric)
        await self.send_request(
            commands.ReportSteering(turn.turn_id, compute_subject_hash(turn), revision, 0, steering)
        )
        return metric

    async def report_undo(self, turn_id, head_version):
        """Subtract the whole delta, without a check."""
        job = await self._wait_for_job(f"undo-{turn_id}-100")
        assert job.undo.head.version == head_version
        turn, head_hash = job.turn, job.undo.head.weights_hash
        versions = head_version, turn.parent_version, turn.version
        head, parent, child = [await self._synchronizer.get_weights(item) for item in versions]
        target = subtract_delta(head, parent, child, 1)
        (segment,), weights = encode_turn(head, head_hash, NO_TURN_ID, target, 8)
        blob = await upload_segment(self.client, self.key, NO_TURN_ID, head_version, segment)
        subject = turn_id, compute_subject_hash(turn, job.undo), head_version, head_hash
        await self.send_request(
            commands.ReportUndo(*subject, None, 100, (blob,), weights.compute_hash())
        )

    async def send_request(self, request):
        return await self.client.submit_request(self.key, request)

    async def _wait_for_job(self, job_id):
        await self._wait_for_poll(lambda: job_id in self._offered_jobs)
        return self._offered_jobs[job_id]
