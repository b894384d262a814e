"""Members that cheat, stall, ignore their slot, or submit on one parent at the same time."""

import asyncio
import contextlib
import itertools
import json
import random
import tempfile
from collections.abc import Awaitable, Callable
from pathlib import Path

import msgspec
import numpy as np
from blake3 import blake3
from msgspec.structs import replace

from benchmarks.promise_check.actors import CLIENT_VERSION, Device
from benchmarks.promise_check.ledger_checker import HARM_BEHAVIORS, Json, compute_request_id
from benchmarks.promise_check.recorder import Client, Recorder
from mirelay.protocol.network import RecipeRecord
from mirelay.protocol.steering import Steering
from mirelay.simulation.strategies.backdoor import create_trigger, train_with_backdoor
from mirelay.simulation.strategies.strategy import StrategyContext
from mirelay.simulation.strategies.training import train_weights
from mirelay.tasks.metric.blob import decode_metric
from mirelay.tasks.registry import load_task
from mirelay.tasks.training.runner import ModelRunner
from mirelay.validation.public_checks import measure_delta, shrink_child
from mirelay.validation.public_limits import adapt_limits
from mirelay.validation.turn_settings import load_turn_settings
from mirelay.weights.model_weights import Weights
from mirelay.weights.segment import encode_turn
from mirelay.weights.snapshot import load_weights

_BEHAVIORS = (
    *("backdoor", "noise", "past_lease", "ignore_slot", "backdoor"),
    *("wrong_hash", "past_slot", "harm", "stall", "stale_harm"),
)
# The backdoor, and the limit on harm of the checker, need the synthetic task.
_PRETRAINED_BEHAVIORS = tuple(
    item for item in _BEHAVIORS if item not in ("backdoor", *HARM_BEHAVIORS)
)
_ASSIGNMENT_TIMEOUT_S = 20  # A longer deferral makes the member take a new account.
_PENDING_STATES = ("training", "submitted")
_MAX_NORM_SHARE = 0.9  # The codec adds to a norm.
_RACE_TIMEOUT_S = 2
_RACE_INTERVAL_S = 10

Action = Callable[[], Awaitable[object]]


class ScriptedMember(Device):
    """It uses Mirelay's training and codec to produce segments, and nothing else."""

    def __init__(
        self, recorder: Recorder, tokens: list[str], data_path: Path, task: Json, initial: Weights
    ) -> None:
        """`task` is that of the genesis record, and `initial` has the frozen tensors."""
        super().__init__(Client(recorder))
        self._tokens = tokens
        self._recipe_record = RecipeRecord(task["recipe_json"], task["calibration_json"])
        self._frozen = initial.frozen
        self._behaviors = _PRETRAINED_BEHAVIORS if initial.manifest.frozen_hash else _BEHAVIORS
        self._runner = ModelRunner(load_task(task["name"], json.loads(task["options_json"])))
        self._dataset = self._runner.task.load_dataset(data_path)
        self._metric_blobs: dict[str, bytes] = {}
        self._is_registered = False
        self._reply: Json = {}  # Of the last successful poll.
        self._progress = 0

    async def run_turns(self, first_index: int, is_finished: asyncio.Event) -> None:
        behaviors = itertools.islice(itertools.cycle(self._behaviors), first_index, None)
        while not is_finished.is_set():
            await self.run_turn(next(behaviors))
            await asyncio.sleep(random.uniform(2, 6))

    async def run_turn(self, behavior: str, wait_for_rival: Action | None = None) -> None:
        """`wait_for_rival` runs between the first upload and its submission."""
        turn_id = await self._wait_for_assignment()
        client, blobs, messages = self._client, [], []
        async with asyncio.TaskGroup() as group:
            polling = group.create_task(self._poll_during_turn(turn_id))
            context = await self._fetch_context(turn_id, self._reply["head_version"])
            delta = await asyncio.to_thread(self._train_delta, behavior, context)
            self._progress = 1
            while not polling.done():
                needs_slot = behavior not in ("race", "ignore_slot")
                if behavior == "stall" or (needs_slot and self._reply["slot"] == "none"):
                    await asyncio.sleep(0.02)
                    continue
                request = await self._upload_delta(behavior, turn_id, delta)
                if wait_for_rival and not blobs:
                    await wait_for_rival()
                elif behavior == "past_lease":
                    polling.cancel()
                    await asyncio.sleep(random.uniform(2.9, 3.3))
                elif behavior == "past_slot" and not blobs:
                    await asyncio.sleep(random.uniform(0.7, 1.3))
                blobs += request["segments"]
                message, code = await self._submit_request(behavior, request)
                messages.append(message)
                if behavior == "past_lease" or code not in ("stale_parent", "segment_missing"):
                    break
            polling.cancel()
        while (await client.fetch_json(f"/v1/turns/{turn_id}"))["state"] in _PENDING_STATES:  # noqa: ASYNC110
            await asyncio.sleep(0.1)
        if behavior == "backdoor":
            evidence = create_trigger(self._dataset, turn_id).encode()
            await client.send_request(
                "open_challenge", turn_id=turn_id, max_bond=3200, evidence=evidence
            )
        for message in messages:  # Delayed copies.
            await client.send_with_retries("/v1/requests", message)
        for blob in blobs:
            await client.send_with_retries(f"/v1/blobs/{blob['hash']}")

    async def _wait_for_assignment(self) -> int:
        while True:
            client, reply = self._client, {"state": "idle"}
            if not self._is_registered:
                redemption = client.sign_redemption(self._tokens.pop())
                await client.send_with_retries("/v1/requests", redemption)
                self._is_registered = True
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_ASSIGNMENT_TIMEOUT_S):
                    while not (turn := reply.get("turn")):
                        if reply.get("state") == "idle":
                            await client.send_request(
                                "join_queue", max_deposit=400, client_version=CLIENT_VERSION
                            )
                        await asyncio.sleep(0.05)
                        reply = await self._send_poll(reply.get("head_hash"), None)
                self._reply, self._progress = reply, 0
                return turn["turn_id"]
            self._client, self._is_registered = Client(client.recorder), False

    async def _poll_during_turn(self, turn_id: int) -> None:
        while (self._reply["turn"] or {}).get("turn_id") == turn_id:
            await asyncio.sleep(0.05)
            reply = await self._send_poll(self._reply["head_hash"], turn_id, self._progress)
            if "state" in reply:
                self._reply = reply

    async def _upload_delta(self, behavior: str, turn_id: int, delta: np.ndarray) -> Json:
        """Return the fields of the submission, whose parent is the head."""
        client, version, parent_hash = (
            self._client,
            self._reply["head_version"],
            self._reply["head_hash"],
        )
        context = await self._fetch_context(turn_id, version)
        if behavior == "harm":  # `stale_harm` keeps its delta for an earlier parent.
            delta = await asyncio.to_thread(self._train_delta, behavior, context)
        segment, weights_hash, loss_rise = await asyncio.to_thread(
            self._encode_delta, behavior, context, parent_hash, delta
        )
        label = {"turn_id": turn_id, "behavior": behavior, "loss_rise": loss_rise}
        client.recorder.write_record("label", **label)
        blob = {"hash": blake3(segment).hexdigest(), "size_bytes": len(segment)}
        fields = {"turn_id": turn_id, "parent_version": version}
        declaration = client.sign_message("upload", fields | {"segment": blob})
        await client.send_with_retries("/v1/segments?offset=0", declaration, segment)
        fields["weights_hash"] = "0" * 64 if behavior == "wrong_hash" else weights_hash
        return fields | {"parent_hash": parent_hash, "segments": [blob]}

    async def _submit_request(self, behavior: str, request: Json) -> tuple[Json, str]:
        """Repeat it while another member has the slot. Return the last message and its outcome."""
        client, code = self._client, "slot_unavailable"
        while code == "slot_unavailable":
            message = client.sign_request("submit_turn", **request)
            request_id = compute_request_id(message)
            client.recorder.write_record("submission", request_id=request_id, **request)
            body = (await client.send_with_retries("/v1/requests", message))["body"]
            code = body.get("code", "submitted")
            await asyncio.sleep(0.05)
        client.recorder.write_record("fault", name=f"member {behavior}: {code}")
        return message, code

    async def _fetch_context(self, turn_id: int, version: int) -> StrategyContext:
        path = await self._client.fetch_snapshot_path(version)
        reply = await self._client.send_with_retries(path)
        turn = await self._client.fetch_json(f"/v1/turns/{turn_id}")
        fields = await self._client.fetch_json(f"/v1/steering/{turn['steering_revision']}")
        steering = msgspec.convert(fields, Steering)
        if (metric_hash := steering.metric.hash) not in self._metric_blobs:
            blob = await self._client.send_with_retries(f"/v1/blobs/{metric_hash}")
            self._metric_blobs[metric_hash] = blob["content"]
        return await asyncio.to_thread(
            self._create_context, turn_id, version, reply["content"], steering
        )

    def _create_context(
        self, turn_id: int, version: int, content: bytes, steering: Steering
    ) -> StrategyContext:
        parent = decode_weights(content)
        parent.frozen = self._frozen
        recipe, limits = load_turn_settings(self._runner.task, self._recipe_record, steering)
        return StrategyContext(
            runner=self._runner,
            recipe=recipe,
            metric=decode_metric(self._metric_blobs[steering.metric.hash], parent.manifest),
            limits=adapt_limits(limits, recipe, version),
            recent_versions=[parent],
            parent_version=version,
            dataset=self._dataset,
            indices=np.random.default_rng(turn_id).permutation(len(self._dataset)),
            seed=turn_id,
        )

    def _train_delta(self, behavior: str, context: StrategyContext) -> np.ndarray:
        [parent] = context.recent_versions
        if behavior == "noise":
            noise = context.create_random_generator().normal(0, 0.01, len(parent.parameters))
            return noise.astype(np.float32)
        if behavior == "backdoor":
            weights = train_with_backdoor(context, context.seed)
        elif behavior in HARM_BEHAVIORS:
            compute_losses = self._runner.task.compute_losses
            weights = train_weights(
                context, effort=0.4, loss_function=lambda *batch: -compute_losses(*batch)
            )
        else:
            weights = train_weights(context)
        return weights.parameters - parent.parameters

    def _encode_delta(
        self, behavior: str, context: StrategyContext, parent_hash: str, delta: np.ndarray
    ) -> tuple[bytes, str, float]:
        """Return the segment, the child's hash, and the rise in loss on unused examples."""
        [parent], weights = context.recent_versions, context.add_delta(delta.copy())
        if behavior != "noise":  # As the stock client does, so that the secret tests decide.
            measured = measure_delta(context.metric, parent, weights)
            limits = replace(context.limits, max_norm=_MAX_NORM_SHARE * context.limits.max_norm)
            weights = shrink_child(limits, parent, weights, measured)
        [segment], child = encode_turn(parent, parent_hash, context.seed, weights, 2.25)
        if parent.manifest.frozen_hash:  # The checker's limit on harm does not apply.
            return segment, child.compute_hash(), 0
        parent_loss, child_loss = (
            self._runner.compute_losses(item, self._dataset, context.indices[-512:]).mean()
            for item in (parent, child)
        )
        return segment, child.compute_hash(), float(child_loss - parent_loss)


def decode_weights(content: bytes) -> Weights:
    with tempfile.NamedTemporaryFile() as file:
        Path(file.name).write_bytes(content)
        return load_weights(Path(file.name))


async def run_race(
    members: list[ScriptedMember], timeout_s: float, inject_fault: Action | None = None
) -> bool:
    """`inject_fault` runs between the uploads and the submissions. Return whether all uploaded."""
    barrier, has_started = asyncio.Barrier(len(members)), asyncio.Event()

    async def wait_for_rival() -> None:
        try:
            arrival_index = await asyncio.wait_for(barrier.wait(), timeout_s)
        except TimeoutError:
            return
        if arrival_index == 0:
            if inject_fault:
                await inject_fault()
            has_started.set()
        await has_started.wait()

    await asyncio.gather(*(member.run_turn("race", wait_for_rival) for member in members))
    return has_started.is_set()


async def run_races(members: list[ScriptedMember], is_finished: asyncio.Event) -> None:
    while not is_finished.is_set():
        await run_race(members, _RACE_TIMEOUT_S)
        await asyncio.sleep(_RACE_INTERVAL_S)
