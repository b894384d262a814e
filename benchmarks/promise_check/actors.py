"""The load: readers, racing writers, challengers, and holders that are late or cheat."""

import asyncio
import itertools
import random
import tempfile
import time
from pathlib import Path

import numpy as np
from blake3 import blake3

from benchmarks.promise_check.ledger_checker import Json, compute_request_id
from benchmarks.promise_check.network import TASK_OPTIONS
from benchmarks.promise_check.recorder import RETRYABLE_STATUSES, Client, Recorder
from mirelay.simulation.strategies.backdoor import create_trigger, train_with_backdoor
from mirelay.simulation.strategies.strategy import StrategyContext
from mirelay.simulation.strategies.training import train_weights
from mirelay.tasks.recipe import decode_recipe
from mirelay.tasks.registry import load_task
from mirelay.tasks.runner import ModelRunner
from mirelay.validation.calibration import decode_calibration
from mirelay.weights.segment import encode_turn
from mirelay.weights.snapshot import load_weights

_BEHAVIORS = ("backdoor", "noise", "past_lease", "backdoor", "wrong_hash", "past_deadline", "harm")
_BURST_LENGTH = 16
_DROPOUT_INTERVAL_S = 60


async def run_reader(client: Client, replica_ids: list[int], account_ids: list[str]) -> None:
    """Repeat each read, so that workers answer from their caches."""
    while True:
        account_id = account_ids[min(int(random.expovariate(1)), len(account_ids) - 1)]
        path = random.choice(["/v1/head", "/v1/head", "/v1/status", f"/v1/accounts/{account_id}"])
        replica_id = random.choice(replica_ids)
        for _ in range(3):
            await client.send_attempt(replica_id, path)
        await asyncio.sleep(random.expovariate(8))


async def run_downloader(client: Client) -> None:
    """Download old versions, so that faults interrupt their rebuilds."""
    while True:
        version = random.randint(0, (await client.fetch_json("/v1/head"))["version"])
        replica_id = random.choice(client.recorder.replica_ids)
        await client.send_attempt(replica_id, f"/v1/versions/{version}/weights")
        await asyncio.sleep(random.expovariate(1))


async def run_registrations(recorder: Recorder, tokens: list[str]) -> None:
    """Two accounts compete for each voucher. Bursts leave several entries uncommitted."""
    async with asyncio.TaskGroup() as group:
        for index, token in enumerate(tokens):
            if index % _BURST_LENGTH == 0:
                await asyncio.sleep(random.expovariate(0.25))
            for _ in range(2):
                group.create_task(_register_account(Client(recorder), token))


async def _register_account(client: Client, token: str) -> None:
    """Send each attempt to a random replica, so that followers forward most of them."""

    async def send_request(message: Json) -> bool:
        while True:
            replica_id = random.choice(client.recorder.replica_ids)
            reply = await client.send_attempt(replica_id, "/v1/requests", message)
            if reply["status"] not in RETRYABLE_STATUSES:
                return reply["body"].get("ledger_index") is not None
            await asyncio.sleep(random.uniform(0.5, 3))

    if await send_request(client.sign_redemption(token)):
        await send_request(client.sign_request("join_queue", max_deposit=400, client_version=2))


async def run_writer(client: Client) -> None:
    """Send each withdrawal twice at once, and look it up. A tenth of them exceed the balance."""
    while True:
        amount = random.randint(1, 9) if random.random() < 0.9 else 10**9
        message = client.sign_request("withdraw_credits", amount=amount, payout_reference="test")
        first_id, second_id = random.sample(client.recorder.replica_ids, 2)
        await asyncio.gather(
            client.send_with_retries("/v1/requests", message),
            client.send_attempt(first_id, "/v1/requests", message),
        )
        await client.send_attempt(second_id, f"/v1/requests/{compute_request_id(message)}")
        await asyncio.sleep(random.expovariate(2))


async def run_challenger(client: Client) -> None:
    """Challenge the oldest accepted turn, whose window is about to end."""
    while True:
        await asyncio.sleep(random.expovariate(0.4))
        turns = (await client.fetch_json("/v1/status"))["open_turns"]
        if turn_ids := [turn["turn_id"] for turn in turns if turn["state"] == "accepted"]:
            await client.send_request("open_challenge", turn_id=min(turn_ids), max_bond=400)


async def cause_overlapping_dropouts(recorder: Recorder, tokens: list[str]) -> None:
    """Return once two turns of one pipeline have missed their leases. It consumes `tokens`.

    Each attempt has new accounts, because the leader defers those that have failed.
    """
    while True:
        barrier = asyncio.Barrier(2)
        first, second = await asyncio.gather(
            *(
                _DropoutDevice(Client(recorder)).abandon_turn(tokens.pop(), barrier)
                for _ in range(2)
            )
        )
        if first and second and max(first.start, second.start) < min(first.stop, second.stop):
            return


async def run_dropouts(recorder: Recorder, tokens: list[str], is_finished: asyncio.Event) -> None:
    while not is_finished.is_set():
        await cause_overlapping_dropouts(recorder, tokens)
        await asyncio.sleep(_DROPOUT_INTERVAL_S)


class _Device:
    def __init__(self, client: Client) -> None:
        self._client = client
        self._sequences = itertools.count(1)
        self._seen_time_ms = 0

    async def _send_poll(self, weights_hash: str | None, turn_id: int | None) -> Json:
        presence = {"device_id": "device", "sequence": next(self._sequences), "client_version": 2}
        presence |= {"weights_hash": weights_hash, "turn_id": turn_id}
        presence["seen_time_ms"] = self._seen_time_ms
        message = self._client.sign_message("presence", presence)
        reply = (await self._client.send_with_retries("/v1/presence", message))["body"]
        self._seen_time_ms = reply.get("time_ms", self._seen_time_ms)
        return reply


class _DropoutDevice(_Device):
    async def abandon_turn(self, token: str, barrier: asyncio.Barrier) -> range | None:
        """Stop polling at the assignment. Return the turn's ledger times, if its lease expired.

        Devices that claim the head after the same `barrier` tend to get consecutive slots.
        """
        client = self._client
        await client.send_with_retries("/v1/requests", client.sign_redemption(token))
        await client.send_request("join_queue", max_deposit=400, client_version=2)
        while (reply := await self._send_poll(None, None)).get("state") == "waiting":  # noqa: ASYNC110
            await asyncio.sleep(0.05)
        arrival = asyncio.create_task(barrier.wait())
        while reply.get("state") in ("waiting", "called"):
            await asyncio.sleep(0.05)
            reply = await self._send_poll(reply["head_hash"] if arrival.done() else None, None)
        await arrival
        if not (turn := reply.get("turn")):
            return None
        while not (settlement := turn.get("settlement")):
            await asyncio.sleep(0.2)
            turn = await client.fetch_json(f"/v1/turns/{turn['turn_id']}")
        entries = await client.fetch_json(f"/v1/ledger?start={settlement['ledger_index']}")
        is_dropout = any(
            event["turn_id"] == turn["turn_id"] and event["reasons"][0]["code"] == "no_heartbeat"
            for event in entries[0]["events"]
            if event["type"] == "turn_closed"
        )
        return range(turn["assigned_ms"], settlement["time_ms"]) if is_dropout else None


class ScriptedHolder(_Device):
    """It uses Mirelay's training and codec to produce segments, and nothing else."""

    def __init__(self, client: Client, data_path: Path, recipe_record: Json) -> None:
        super().__init__(client)
        self._recipe_record = recipe_record
        self._runner = ModelRunner(load_task("synthetic-images", TASK_OPTIONS))
        self._dataset = self._runner.task.load_dataset(data_path)

    async def run_turns(self, first_index: int, is_finished: asyncio.Event) -> None:
        behaviors = itertools.islice(itertools.cycle(_BEHAVIORS), first_index, None)
        while not is_finished.is_set():
            await self._client.send_request("join_queue", max_deposit=400, client_version=2)
            if reply := await self._wait_for_promotion():
                await self._submit_turn(next(behaviors), reply)
            await asyncio.sleep(random.uniform(2, 6))
        await self._client.send_request("leave_queue")

    async def _wait_for_promotion(self) -> Json | None:
        reply, turn = {}, {}
        while turn.get("role") != "holder" or turn.get("state") != "training":
            await asyncio.sleep(0.05)
            reply = await self._send_poll(reply.get("head_hash"), turn.get("turn_id"))
            turn = reply.get("turn") or {}
            if reply.get("state") == "idle":
                return None
        return reply

    async def _submit_turn(self, behavior: str, reply: Json) -> None:
        client, turn, turn_id = self._client, reply["turn"], reply["turn"]["turn_id"]
        deadline = time.monotonic() + (turn["deadline_ms"] - reply["time_ms"]) / 1000
        parent = await client.send_with_retries(f"/v1/versions/{turn['parent_version']}/weights")
        encoding = asyncio.create_task(
            asyncio.to_thread(self._encode_segment, behavior, turn, parent["content"])
        )
        while not (await asyncio.wait([encoding], timeout=0.5))[0]:
            await self._send_poll(None, turn_id)
        segment, weights_hash, loss_rise = encoding.result()
        label = {"turn_id": turn_id, "behavior": behavior, "loss_rise": loss_rise}
        client.recorder.write_record("label", **label)
        blob = {"hash": blake3(segment).hexdigest(), "size_bytes": len(segment)}
        declaration = client.sign_message("upload", {"turn_id": turn_id, "segment": blob})
        await client.send_with_retries("/v1/segments?offset=0", declaration, segment)
        await self._send_poll(None, turn_id)
        if behavior == "past_lease":
            await asyncio.sleep(random.uniform(2.9, 3.3))
        while behavior == "past_deadline" and time.monotonic() < deadline - 0.05:
            await self._send_poll(None, turn_id)
            await asyncio.sleep(0.2)
        submission = await client.send_request(
            "submit_turn", turn_id=turn_id, segments=[blob], weights_hash=weights_hash
        )
        code = submission["body"].get("code", "submitted")
        client.recorder.write_record("fault", name=f"holder {behavior}: {code}")
        while (await client.fetch_json(f"/v1/turns/{turn_id}"))["state"] == "submitted":  # noqa: ASYNC110
            await asyncio.sleep(0.1)
        if behavior == "backdoor":
            evidence = create_trigger(self._dataset, turn_id).encode()
            await client.send_request(
                "open_challenge", turn_id=turn_id, max_bond=3200, evidence=evidence
            )
        await client.send_with_retries(f"/v1/blobs/{blob['hash']}")

    def _encode_segment(
        self, behavior: str, turn: Json, content: bytes
    ) -> tuple[bytes, str, float]:
        """Return the segment, the declared hash, and the rise in loss on unused examples."""
        with tempfile.NamedTemporaryFile() as file:
            Path(file.name).write_bytes(content)
            parent = load_weights(Path(file.name))
        context = StrategyContext(
            runner=self._runner,
            recipe=decode_recipe(self._recipe_record["recipe_json"]),
            calibration=decode_calibration(self._recipe_record["calibration_json"]),
            recent_versions=[parent],
            parent_version=turn["parent_version"],
            dataset=self._dataset,
            indices=np.random.default_rng(turn["turn_id"]).permutation(len(self._dataset)),
            seed=turn["turn_id"],
        )
        if behavior == "backdoor":
            weights = train_with_backdoor(context, turn["turn_id"])
        elif behavior == "noise":
            noise = context.create_random_generator().normal(0, 0.01, len(parent.parameters))
            weights = context.add_delta(noise.astype(np.float32))
        elif behavior == "harm":
            compute_losses = self._runner.task.compute_losses
            weights = train_weights(
                context, effort=0.4, loss_function=lambda *batch: -compute_losses(*batch)
            )
        else:
            weights = train_weights(context)
        [segment], child = encode_turn(parent, turn["parent_hash"], turn["turn_id"], weights, 2.25)
        parent_loss, child_loss = (
            self._runner.compute_losses(item, self._dataset, context.indices[-512:]).mean()
            for item in (parent, child)
        )
        weights_hash = "0" * 64 if behavior == "wrong_hash" else child.compute_hash()
        return segment, weights_hash, float(child_loss - parent_loss)
