from mirelay.protocol import commands
from mirelay.protocol.reasons import Reason
from tests.consensus.salvage import salvage_log
from tests.deterministic import disasters
from tests.deterministic.network_definition import OPERATOR_KEY
from tests.support.replica.core import HOLDER, SEGMENT, SUBMISSION


def commit_fundings(network, funding_count):
    """Return the index of the last one."""
    for _ in range(funding_count):
        amount = network.leader.process.node.last_index  # Makes each request unique.
        network.commit_request(OPERATOR_KEY, commands.FundPool(amount))
    return network.leader.process.core.applied_index


def void_submission(network):
    """Return the indexes of the submission and of its release, once its segment is deleted."""
    network.commit_request(HOLDER, SUBMISSION)
    submission_index = network.leader.process.core.applied_index
    release_index = commit_fundings(network, 6) + 1
    network.propose_commands(commands.VoidTurn(1, (Reason("outage"),)))
    commit_fundings(network, 3)
    network.run_until(lambda: all(SEGMENT.hash not in item.blob_sizes for item in network.machines))
    return submission_index, release_index


def salvage_machine(machine, last_index, **options):
    machine.log, machine.log_loss = salvage_log(machine.log, None, last_index, **options)


def require_recovery(network, expected_entry):
    state = disasters.wait_for_recovery(network)
    assert state.index > expected_entry.index
    assert network.leader.process.core.get_entry_hash(expected_entry.index) == expected_entry.hash
    network.commit_request(OPERATOR_KEY, commands.FundPool(777))
    return state
