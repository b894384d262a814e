"""The benchmark's network. Each replica's machine computes the same initial ledger by itself."""

import asyncio
import functools
import multiprocessing
import shutil

from mirelay.operator.administration import Operator
from mirelay.operator.configuration.layout import NetworkLayout
from mirelay.operator.configuration.specification import ReplicaSpecification
from mirelay.operator.genesis.directories import write_network
from mirelay.protocol import commands
from mirelay.protocol.entries import Proposal
from mirelay.protocol.network import CLIENT_VERSION
from mirelay.protocol.signing import Purpose
from mirelay.protocol.vouchers import VoucherToken
from mirelay.simulation.light_clients.accounts import derive_key
from mirelay.simulation.light_clients.prefill import prefill_ledger
from tests.support.models import create_specification, create_stub_model

BATCH_LENGTH = 500
DEPOSIT = 400
# These tickets poll from the members' machine. The draw stays among them for 540 versions.
FRONT_COUNT = 800
PARAMETERS = {
    "pipeline_depth": 4,
    "slot_ms": 2000,
    "window_ms": 8000,
    "lease_ms": 3000,
    "turn_timeout_ms": 20_000,
    "gate_timeout_ms": 60_000,
}
# With `pipeline_depth`, it admits one member a second. It also sets the poll intervals.
TURN_S = 4


def create_network(directory, hosts, port, row_count):
    replicas = tuple(
        ReplicaSpecification(
            host=host, bind_host="0.0.0.0", port=port + 2 * i, internal_port=port + 2 * i + 1
        )
        for i, host in enumerate(hosts)
    )
    (inputs := directory.with_suffix(".inputs")).mkdir(parents=True)
    specification = create_specification(
        inputs, replicas, PARAMETERS, turn_seconds=TURN_S, pool_funding=10**6
    )
    write_network(specification, create_stub_model(row_count), directory)
    shutil.rmtree(inputs)


def sign_registration(operator, index):
    key, network_id = derive_key(operator, index), operator.invite.network_id
    voucher = commands.Voucher(serial=f"{index:032x}", amount=DEPOSIT + index % 10**6)
    request = VoucherToken.create(operator.key, network_id, voucher).create_request(key.public_key)
    return key.sign(network_id, Purpose.REQUEST, request)


def sign_ticket(operator, index):
    request = commands.JoinQueue(DEPOSIT, CLIENT_VERSION, nonce=f"{index:032x}")
    return derive_key(operator, index).sign(operator.invite.network_id, Purpose.REQUEST, request)


def sign_batch(directory, sign_request, indices):
    operator = Operator.load(directory)
    return Proposal(0, tuple(sign_request(operator, index) for index in indices))


def register_accounts(directory, registered_count, ticket_count):
    def iterate_proposals():
        for sign, count in ((sign_registration, registered_count), (sign_ticket, ticket_count)):
            batches = (range(count)[i : i + BATCH_LENGTH] for i in range(0, count, BATCH_LENGTH))
            yield from pool.imap(functools.partial(sign_batch, directory, sign), batches)

    with multiprocessing.Pool(2) as pool:
        asyncio.run(prefill_ledger(NetworkLayout(directory), iterate_proposals()))
