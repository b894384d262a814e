from msgspec.structs import replace

from mirelay.protocol import commands
from mirelay.protocol.api import UploadDeclaration
from mirelay.protocol.network import Role
from mirelay.protocol.subjects import compute_subject_hash
from tests.deterministic.network_definition import create_member
from tests.deterministic.simulator import skip_signature_checks
from tests.support.findings import HARM
from tests.support.replica.core import HOLDER, SEGMENT, SUBMISSION, Network


def test_segment_of_a_refused_turn_is_released_before_its_deposit():
    """No verdict reads it again, so its loss must not stop a replica or a backup."""
    with skip_signature_checks():
        network = Network()
        core = network.leader.process.core
        for request in (commands.WithdrawTurn(1), commands.JoinQueue()):
            network.commit_request(HOLDER, request)
        network.propose_commands(commands.AssignTurn(HOLDER, 0))
        network.run_until(network.has_converged)
        network.leader.process.put_segment(HOLDER, UploadDeclaration(2, 0, SEGMENT))
        network.commit_request(HOLDER, replace(SUBMISSION, turn_id=2))
        assert SEGMENT in core.inventory.named_blobs
        turns = core.get_ledger().state.turns
        report = commands.ReportGate(2, compute_subject_hash(turns[2]), HARM)
        network.commit_request(create_member(Role.VALIDATOR, 0).public_key, report)
        names = core.get_applied_state().retention.iterate_names(network.genesis)
        assert turns[2].state == "deferred"
        assert SEGMENT not in [name.blob for name in names]
