from mirelay.protocol import commands
from tests.deterministic.network_definition import OPERATOR_KEY, compute_hash, create_message


def create_registration():
    return commands.RedeemVoucher(create_message(OPERATOR_KEY, commands.Voucher(1000)))


def register_account(network, index):
    return network.post_request(compute_hash(f"account {index}"), create_registration())
