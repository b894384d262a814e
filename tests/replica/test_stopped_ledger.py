"""Ledgers that stay stopped although every replica runs."""

import pytest

from mirelay.ledger.rules.undoing import find_due_undo
from mirelay.protocol import commands
from mirelay.protocol.api import UploadDeclaration
from mirelay.protocol.network import Role
from mirelay.protocol.subjects import compute_subject_hash
from tests.deterministic import disasters
from tests.deterministic.network_definition import OPERATOR_KEY, create_blob, create_member
from tests.deterministic.simulator import skip_signature_checks
from tests.support.findings import GATE_FINDINGS
from tests.support.replica.core import HOLDER, SUBMISSION, Network
from tests.support.replica.log_loss import salvage_machine


@pytest.fixture(autouse=True)
def _accept_simulated_signatures():
    with skip_signature_checks():
        yield


@pytest.mark.parametrize(
    "is_replacement",
    [
        False,
        pytest.param(
            True,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="F1790: a cold start needs all replicas"
            ),
        ),
    ],
)
def test_ledger_resumes_after_a_power_loss_during_a_request(is_replacement):
    network = Network()
    successor = create_member(Role.REPLICA, network.followers[0].identity.index, 1)
    request = commands.ReplaceMember(successor) if is_replacement else commands.FundPool(1)
    last_index = network.leader.log.get_last_index()
    network.isolate_machines([network.leader])
    network.post_request(OPERATOR_KEY, request)
    network.run_until(lambda: network.leader.log.get_last_index() > last_index)
    network.lose_power()
    network.set_blocked_links(())
    network.run_for(30_000)
    assert network.find_leader() is not None


@pytest.mark.parametrize(
    "is_lost",
    [
        False,
        pytest.param(
            True,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="F1786: only submissions are voided"
            ),
        ),
    ],
)
def test_accepted_loss_resumes_without_the_segment_of_an_inverse(is_lost):
    network, validator_key = Network(1), create_member(Role.VALIDATOR, 0).public_key
    state, segment = network.leader.process.core.get_ledger().state, create_blob("inverse")
    network.commit_request(HOLDER, SUBMISSION)
    finding = GATE_FINDINGS[commands.GateDecision.ACCEPT]
    report = commands.ReportGate(1, compute_subject_hash(state.turns[1]), finding)
    network.commit_request(validator_key, report)
    network.commit_request(OPERATOR_KEY, commands.UndoVersion(1, "", False))
    network.leader.process.put_segment(validator_key, UploadDeclaration(0, 1, segment))
    subject_hash = compute_subject_hash(*find_due_undo(state))
    report = commands.ReportUndo(
        1,
        subject_hash,
        1,
        state.head.weights_hash,
        percent=50,
        segments=(segment,),
        weights_hash=segment.hash,
    )
    network.commit_request(validator_key, report)
    disasters.stop_world(network)
    salvage_machine(network.leader, state.index)
    if is_lost:
        del network.leader.blob_sizes[segment.hash]
    disasters.accept_data_loss(network, network.leader)
    network.run_for(30_000)
    assert network.leader.process.core.is_serving
