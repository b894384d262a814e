"""The load: readers, racing writers, challengers and dropouts."""

import asyncio
import itertools
import random

from benchmarks.promise_check.ledger_checker import Json, compute_request_id
from benchmarks.promise_check.recorder import RETRYABLE_STATUSES, Client, Recorder

CLIENT_VERSION = 5
_WHOLE_MODEL_SHARE = 0.05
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
        path = await client.fetch_snapshot_path(version)
        is_whole = random.random() < _WHOLE_MODEL_SHARE
        await client.send_attempt(replica_id, path.rpartition("/")[0] if is_whole else path)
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
        await send_request(
            client.sign_request("join_queue", max_deposit=400, client_version=CLIENT_VERSION)
        )


async def redeem_link(recorder: Recorder, account_count: int) -> None:
    """Each new account redeems the public voucher twice at once, and tries to withdraw it."""
    page = await Client(recorder).fetch_json("/v1/pages/network")

    async def run_account(client: Client) -> None:
        sponsorship = page["enrollment"]["sponsorship"]
        messages = [client.sign_voucher_redemption(sponsorship) for _ in range(2)]
        await asyncio.gather(*(client.send_with_retries("/v1/requests", m) for m in messages))
        await client.send_request("withdraw_credits", amount=1, payout_reference="test")
        await client.send_with_retries(f"/v1/accounts/{client.account_id}")

    await asyncio.gather(*(run_account(Client(recorder)) for _ in range(account_count)))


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


class Device:
    def __init__(self, client: Client) -> None:
        self._client = client
        self._sequences = itertools.count(1)

    async def _send_poll(
        self, weights_hash: str | None, turn_id: int | None, progress: int = 0
    ) -> Json:
        presence = {"device_id": "device", "sequence": next(self._sequences), "turn_id": turn_id}
        presence |= {"weights_hash": weights_hash, "client_version": CLIENT_VERSION}
        message = self._client.sign_message("presence", presence | {"progress": progress})
        return (await self._client.send_with_retries("/v1/presence", message))["body"]


class _DropoutDevice(Device):
    async def abandon_turn(self, token: str, barrier: asyncio.Barrier) -> range | None:
        """Stop polling at the assignment. Return the turn's ledger times, if its lease expired.

        Devices that claim the head after the same `barrier` tend to get consecutive turns.
        """
        client = self._client
        await client.send_with_retries("/v1/requests", client.sign_redemption(token))
        await client.send_request("join_queue", max_deposit=400, client_version=CLIENT_VERSION)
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
