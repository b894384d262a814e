"""Scripted processes: `python -m benchmarks.endurance.clients ROLE RUN_DIRECTORY URL...`."""

import asyncio
import itertools
import math
import sys
from pathlib import Path

from msgspec.structs import replace

from benchmarks.scripted_turns import ScriptedAuthor, accept_all_turns
from mirelay.client.concurrency import run_concurrently
from mirelay.client.network_client import NetworkClient
from mirelay.operator.administration import Operator
from mirelay.operator.configuration.layout import NetworkLayout
from mirelay.protocol.commands import JoinQueue
from mirelay.simulation.description import NETWORK_DIRECTORY_NAME
from mirelay.simulation.history import HISTORY_DIRECTORY_NAME, HistoryWriter
from mirelay.simulation.light_clients.accounts import create_registration, derive_key
from mirelay.simulation.recorder import ExchangeRecorder
from tests.support.actors import ScriptedValidator
from tests.support.models import create_stub_model

ROW_COUNT = 8  # 1,024 parameters.
DEPOSIT = 400
AUTHOR_COUNT = 4  # At one time.
TURNS_PER_CLIENT = 50  # Each turn has its own account. These share their connections.
REGISTRATION_BATCH_LENGTH = 5
MAX_KEPT_CHILD_COUNT = 256


async def run_authors(directory, urls, history):
    """The authors share their results in memory, so none downloads the head."""
    operator = Operator.load(directory / NETWORK_DIRECTORY_NAME)
    invite, account_indexes = replace(operator.invite, urls=urls), itertools.count()
    initial_weights = create_stub_model(ROW_COUNT).weights
    children = {initial_weights.compute_hash(): initial_weights}

    async def get_weights(version, weights_hash):
        return children[weights_hash]

    def store_child(weights_hash, weights):
        children[weights_hash] = weights
        if len(children) > MAX_KEPT_CHILD_COUNT:
            del children[next(iter(children))]

    async def take_turns(client_id):
        ledger_index = 0
        while True:
            recorder = ExchangeRecorder(history, client_id)
            async with NetworkClient(
                invite, min_index=ledger_index, observer=recorder, timeout_s=math.inf
            ) as client:
                # A real client asks every replica for revocations after its one registration.
                client._needs_majority_contact, client.has_majority_contact = False, True
                for _ in range(TURNS_PER_CLIENT // REGISTRATION_BATCH_LENGTH):
                    indexes = list(itertools.islice(account_indexes, REGISTRATION_BATCH_LENGTH))
                    messages = (create_registration(operator, item, DEPOSIT) for item in indexes)
                    await run_concurrently(map(client.submit_signed, messages))
                    for key in (derive_key(operator, item) for item in indexes):
                        await client.submit_request(key, JoinQueue())
                        await ScriptedAuthor(client, key, get_weights, store_child).take_turn()
                ledger_index = client.index

    await run_concurrently(take_turns(f"author-{index}") for index in range(AUTHOR_COUNT))


async def run_validator(directory, urls, history):
    layout = NetworkLayout(directory / NETWORK_DIRECTORY_NAME)
    validator = ScriptedValidator(layout, directory / "validator")
    async with NetworkClient(
        replace(layout.load_invite(), urls=validator.urls),
        ssl_context=validator.ssl_context,
        observer=ExchangeRecorder(history, "validator"),
        timeout_s=math.inf,
        is_internal=True,
    ) as client:
        await accept_all_turns(client, validator.key)


if __name__ == "__main__":
    role, name, *arguments = sys.argv[1:]
    function = {"authors": run_authors, "validator": run_validator}[role]
    writer = HistoryWriter(Path(name, HISTORY_DIRECTORY_NAME), role)
    asyncio.run(function(Path(name), tuple(arguments), writer))
