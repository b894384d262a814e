from msgspec.structs import replace

from mirelay.protocol import commands
from mirelay.protocol.api import UploadDeclaration
from mirelay.protocol.entries import Proposal
from tests.deterministic.faults import is_repaired
from tests.deterministic.network_definition import (
    OPERATOR_KEY,
    PARAMETERS,
    compute_hash,
    create_blob,
    create_genesis,
    create_message,
)
from tests.deterministic.world import World

HOLDER = compute_hash("holder")
SEGMENT = create_blob("segment")
SUBMISSION = commands.SubmitTurn(1, 0, create_genesis(1).weights_hash, (SEGMENT,), SEGMENT.hash)


class Network(World):
    """A cluster in which `HOLDER` has turn 1 and has uploaded `SEGMENT` to `leader`."""

    def __init__(self, replica_count=3, lease_ms=600_000):
        parameters = replace(PARAMETERS, lease_ms=lease_ms, turn_timeout_ms=600_000)
        super().__init__(replica_count, parameters=replace(parameters, gate_timeout_ms=600_000))
        for machine in self.machines:
            self.start_machine(machine)
        self.leader = self.run_until(self.find_leader)
        self.followers = [machine for machine in self.machines if machine is not self.leader]
        voucher = create_message(OPERATOR_KEY, commands.Voucher(100_000))
        self.commit_request(OPERATOR_KEY, commands.FundPool(1000))
        self.commit_request(HOLDER, commands.RedeemVoucher(voucher))
        self.commit_request(HOLDER, commands.JoinQueue())
        self.propose_commands(commands.AssignTurn(HOLDER, 0))
        self.run_until(self.has_converged)
        self.leader.process.put_segment(HOLDER, UploadDeclaration(1, 0, SEGMENT))

    def post_request(self, signer, request):
        """Return a list that receives the outcome."""
        outcomes = []
        self.find_leader().process.post_request(create_message(signer, request), outcomes.append)
        return outcomes

    def commit_request(self, signer, request):
        outcomes = self.post_request(signer, request)
        self.run_until(lambda: outcomes)
        assert outcomes[0].refusal is None

    def propose_commands(self, *proposed, ledger=None):
        """Successive uncommitted proposals must share one fork of the leader's `ledger`."""
        process = self.leader.process
        ledger = ledger or process.core.get_ledger().fork()
        time_ms = process.core.proposer.scheduler.clock.time_ms
        process.node.propose(ledger.apply_proposal(Proposal(time_ms, proposed)).body)
        process.schedule_advance()

    def has_converged(self):
        leader = self.find_leader()
        return leader is not None and all(
            is_repaired(machine)
            and machine.process.core.is_serving
            and machine.process.core.applied_index == leader.process.node.last_index
            for machine in self.machines
        )

    def lose_power(self):
        for machine in self.machines:
            self.restart_machine(machine, is_reboot=True)

    def get_turn_state(self):
        return self.find_leader().process.core.get_ledger().state.turns[1].state
