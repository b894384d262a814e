"""The clients of each phase. A function takes its process's `share`, a slice of all clients.

It returns the latencies of its operations, in seconds, by outcome.
"""

import asyncio
import contextlib
import functools
import json
import random
import re
import secrets
import ssl
import time
from collections import defaultdict

import numpy as np

from benchmarks.scripted_turns import send_poll
from benchmarks.serving.preparation import FRONT_COUNT, sign_registration, sign_ticket
from benchmarks.serving.schedule import GAP_S, run_until, sleep_until
from mirelay.client.errors import NetworkUnavailableError
from mirelay.client.network_client import NetworkClient
from mirelay.protocol.api import Presence, QueueState
from mirelay.protocol.tls_contexts import TrafficClass, get_public_client_context
from mirelay.simulation.history import Exchange
from mirelay.simulation.light_clients.accounts import derive_key
from mirelay.simulation.light_clients.surge import download_head
from mirelay.simulation.load.zipf import draw_zipf_index
from tests.replica.raw_http import Endpoint

READS_PER_CLIENT_S = 10
WRITES_PER_CLIENT_S = 1
READ_ACCOUNT_COUNT = 40_000
RECORDED_READER_SHARE = 0.05
LIBRARY_READER_COUNT = 20
READ_TIMEOUT_S = 3
POSITION_PATTERN = re.compile(rb"Mirelay-Index: (\d+)\r\nMirelay-Hash: (\w+)")


async def wait_for_call(client, key, on_reply=lambda: None):
    while True:
        start_time = time.monotonic()
        reply = await send_poll(client, key, lambda: Presence("device", time.time_ns() >> 10))
        on_reply()
        if reply.state is not QueueState.WAITING:
            return reply
        await sleep_until(start_time + reply.poll_interval_ms / 1000)


async def poll_accounts(clients, indices, online_time, end_time, on_call=lambda index, reply: None):
    """The accounts connect in order, until `online_time`. Return the times of all replies."""

    async def poll_account(index, start_time):
        await sleep_until(start_time)
        async with clients.create_client(f"waiting-{index}") as client:
            client.has_majority_contact = True  # It has been online for long.
            key = derive_key(clients.operator, index)
            reply = await wait_for_call(client, key, lambda: times[index].append(time.monotonic()))
            on_call(index, reply)

    times, start_times = defaultdict(list), np.linspace(time.monotonic(), online_time, len(indices))
    await run_until(end_time, map(poll_account, indices, start_times))
    return list(times.values())


async def run_downloads(clients, phase, share):
    async def download_repeatedly():
        async with clients.create_client(secrets.token_hex()) as client:
            while True:
                await measure_download(client, results)

    results = defaultdict(list)
    await sleep_until(phase.start_time)
    await run_until(phase.end_time, [download_repeatedly() for _ in range(*phase.arguments)[share]])
    return results


async def measure_download(client, results):
    start_time = time.monotonic()
    await download_head(client, lambda byte_count: None)
    results["download"].append(time.monotonic() - start_time)


async def run_arrivals(clients, phase, share):
    """In `joins`, newcomers register and take a ticket. In `surge`, ticket holders reconnect."""

    async def connect_account(index, is_downloading):
        if phase.kind == "joins":
            index = draw_new_index()
        start_time, is_online = time.monotonic(), asyncio.Event()
        async with clients.create_client(f"new-{index}") as client, asyncio.TaskGroup() as tasks:
            client.retry_policy.is_contributor = True  # As in `mirelay join`.
            for sign in (sign_registration, sign_ticket) if phase.kind == "joins" else ():
                await client.submit_signed(sign(clients.operator, index))
            key = derive_key(clients.operator, index)
            tasks.create_task(wait_for_call(client, key, is_online.set))
            await is_online.wait()
            results["online"].append(time.monotonic() - start_time)
            if is_downloading:
                await measure_download(client, results)

    results, (count, download_count) = defaultdict(list), phase.arguments
    indices = list(range(0 if phase.kind == "joins" else FRONT_COUNT, count)[share])
    random.shuffle(indices)  # A process needs seconds to start them, and downloaders are the last.
    await sleep_until(phase.start_time)
    await run_until(
        phase.end_time, [connect_account(i, i >= count - download_count) for i in indices]
    )
    return results


async def run_flood(clients, phase, socket_count, replica_id):
    """Each socket claims to be turn traffic in its ClientHello, and closes at the first answer."""

    async def send_hellos():
        while True:
            start_time, outcome = time.monotonic(), "hello shed"
            with contextlib.suppress(OSError), await endpoint.connect(is_encrypted=False) as client:
                client.writer.write(hello)
                outcome = "hello answered" if await client.reader.read(1) else outcome
            results[outcome].append(time.monotonic() - start_time)

    invite, results, output = clients.operator.invite, defaultdict(list), ssl.MemoryBIO()
    endpoint = Endpoint(invite.urls[replica_id], invite.ca_pem)
    context = get_public_client_context(invite.ca_pem, TrafficClass.TURN)
    with contextlib.suppress(ssl.SSLWantReadError):
        context.wrap_bio(ssl.MemoryBIO(), output, server_hostname="replica").do_handshake()
    hello = output.read()
    await sleep_until(phase.start_time)
    await run_until(phase.end_time, [send_hellos() for _ in range(socket_count)])
    return results


def draw_new_index():
    return random.randrange(1 << 32, 1 << 62)


async def iterate_due_times(rate):
    """Latency counts from these Poisson times, so it includes the wait behind a slow response."""
    due_time = time.monotonic()
    while True:
        due_time += random.expovariate(rate)
        await sleep_until(due_time)
        yield due_time


async def run_writes(clients, phase, share):
    async def send_writes():
        await asyncio.sleep(random.uniform(0, GAP_S / 2))
        async with clients.create_client(secrets.token_hex()) as client:
            client.retry_policy.is_contributor = True
            pending = []
            async for _ in iterate_due_times(WRITES_PER_CLIENT_S):
                if not pending:
                    index, pending = draw_new_index(), [sign_ticket, sign_registration]
                start_time = time.monotonic()
                await client.submit_signed(pending.pop()(clients.operator, index))
                if (now := time.monotonic()) > phase.start_time:
                    results["write"].append(now - start_time)

    results, count = defaultdict(list), phase.arguments[1] // WRITES_PER_CLIENT_S
    await sleep_until(phase.start_time - GAP_S)
    await run_until(phase.end_time, [send_writes() for _ in range(count)[share]])
    return results


async def run_library_reads(clients, phase):
    async def read_repeatedly():
        async with NetworkClient(clients.operator.invite, timeout_s=READ_TIMEOUT_S) as client:
            while True:
                start_time, outcome = time.monotonic(), "answered"
                try:
                    await client.get_head()
                except NetworkUnavailableError:
                    outcome = "timed out"
                results[outcome].append(time.monotonic() - start_time)
                await sleep_until(start_time + 1 / READS_PER_CLIENT_S)

    results = defaultdict(list)
    await run_until(phase.end_time, [read_repeatedly() for _ in range(LIBRARY_READER_COUNT)])
    return results


async def run_reads(clients, phase, client_count, client_rate, replica_id):
    """The client library would need more cores than the replicas, so this sends raw HTTP.

    It sends the library's headers, but neither fails over nor backs off after `overloaded`.
    """
    invite, results = clients.operator.invite, defaultdict(list)
    endpoint = Endpoint(invite.urls[replica_id], invite.ca_pem)
    get_account_id = functools.cache(lambda index: derive_key(clients.operator, index).public_key)

    def draw_path(head_version):
        if (value := random.random()) < 0.5:
            return f"/v1/accounts/{get_account_id(draw_zipf_index(random, READ_ACCOUNT_COUNT))}"
        if value < 0.7:
            version = head_version - draw_zipf_index(random, head_version + 1)
            return f"/v1/versions?start={version}&count=1"
        return "/v1/head" if value < 0.9 else "/v1/status"

    async def send_reads(connection):
        client_id, is_recorded = secrets.token_hex(), random.random() < RECORDED_READER_SHARE
        headers, min_index, head_version = "", 0, 0
        async for due_time in iterate_due_times(client_rate):
            path, start_time = draw_path(head_version), time.monotonic()
            request = f"GET {path} HTTP/1.1\r\nHost: replica\r\nAccept: */*\r\n{headers}\r\n"
            reply, now = await connection.exchange(request.encode()), time.monotonic()
            if now > phase.start_time:
                results[f"read {reply.outcome}"].append(now - due_time)
            if reply.status != 200:
                continue
            index, entry_hash = map(bytes.decode, POSITION_PATTERN.search(reply.head).groups())
            if int(index) < min_index:
                raise ValueError(f"Index {index} follows index {min_index}.")
            min_index = int(index)
            headers = f"Mirelay-Min-Index: {index}\r\nMirelay-Checkpoint: {index}:{entry_hash}\r\n"
            if path == "/v1/head":
                head_version = json.loads(reply.body)["version"]
            if is_recorded:
                fields = (start_time, now, None, 200, min_index, json.loads(reply.body))
                clients.history.write_record(
                    Exchange(client_id, "GET", path.split("?")[0], *fields)
                )

    async def run_reader():
        while True:
            await asyncio.sleep(random.uniform(0, GAP_S / 2))
            try:
                with await endpoint.connect() as connection:
                    await send_reads(connection)
            except (OSError, EOFError):
                results["read disconnected"].append(0)

    await sleep_until(phase.start_time - GAP_S)
    await run_until(phase.end_time, [run_reader() for _ in range(client_count)])
    return results
