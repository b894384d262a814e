"""How many waiting requests the leader puts into one entry."""

from collections import Counter

from mirelay.protocol import commands
from tests.deterministic.network_definition import OPERATOR_KEY, compute_hash, create_message
from tests.deterministic.simulator import skip_signature_checks
from tests.replica.test_core import Network


def test_small_requests_share_one_entry_and_large_ones_are_split():
    def count_entries(create_request):
        signers = [compute_hash(f"account {index}") for index in range(400)]
        outcomes = [network.post_request(signer, create_request()) for signer in signers]
        network.run_until(lambda: all(outcomes))
        assert all(receipt.refusal is None for (receipt,) in outcomes)
        return len(Counter(receipt.ledger_index for (receipt,) in outcomes))

    def create_registration():
        return commands.RedeemVoucher(create_message(OPERATOR_KEY, commands.Voucher(1000)))

    with skip_signature_checks():
        network = Network(replica_count=1)
        assert count_entries(create_registration) == 1
        assert count_entries(commands.JoinQueue) == 1
        assert count_entries(lambda: commands.WithdrawCredits(1, "\0" * 1000)) > 4
