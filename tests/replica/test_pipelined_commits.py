"""A submission and its verdict wait for no earlier commit, and no refusal reveals one."""

from unittest.mock import patch

import pytest
from msgspec.structs import replace

from mirelay.consensus.messages import AppendReply
from mirelay.protocol import commands
from mirelay.protocol.network import Role
from mirelay.protocol.subjects import compute_subject_hash
from mirelay.replica.disk.commit_index import infer_commit_index
from tests.deterministic.network_definition import OPERATOR_KEY, create_member
from tests.deterministic.simulator import skip_signature_checks
from tests.support.replica.core import HOLDER, SUBMISSION, Network

VALIDATOR = create_member(Role.VALIDATOR, 0).public_key


@pytest.fixture
def network():
    with skip_signature_checks():
        yield Network()


def post_submission_and_verdict(network, subject_hash=None):
    """Return the outcomes of both. The followers must be unable to acknowledge."""
    submission_outcomes = network.post_request(HOLDER, SUBMISSION)
    job = network.run_until(lambda: network.leader.process.poll_jobs(0, None))
    assert network.get_turn_state() == "training"
    verdict = commands.ReportGate(1, subject_hash or compute_subject_hash(job.turn), None)
    verdict_outcomes = network.post_request(VALIDATOR, verdict)
    network.run_for(100)
    assert submission_outcomes == verdict_outcomes == []
    return submission_outcomes, verdict_outcomes


def count_uncommitted_entries(network):
    node = network.leader.process.node
    return node.last_index - node.commit_index


def test_verdict_is_proposed_early_and_commits_only_with_the_segment(network):
    core, rejections = network.leader.process.core, []
    receive_message = core.receive_message

    def record_rejection(message, now_ms):
        if isinstance(message, AppendReply) and message.rejection:
            rejections.append(message)
        receive_message(message, now_ms)

    core.receive_message = record_rejection
    with patch.object(network, "download_blob", return_value=False):
        _, outcomes = post_submission_and_verdict(network)
        network.post_request(OPERATOR_KEY, commands.FundPool(1))
        network.run_for(100)
        assert count_uncommitted_entries(network) == 2
        assert core.get_ledger().state.head.version == 0
        assert infer_commit_index(network.leader.log, 0, 3) <= core.node.commit_index
    network.run_until(lambda: outcomes)
    assert (outcomes[0].refusal, network.get_turn_state(), rejections) == (None, "accepted", [])


def test_verdict_on_other_content_is_refused_only_after_the_commit(network):
    with patch.object(network, "download_blob", return_value=False):
        _, outcomes = post_submission_and_verdict(network, "1" * 64)
        assert count_uncommitted_entries(network) == 1
    network.run_until(lambda: outcomes)
    assert (outcomes[0].code, network.get_turn_state()) == ("state_conflict", "submitted")


def test_verdict_is_lost_with_its_submission(network):
    network.isolate_machines([network.leader])
    outcomes = post_submission_and_verdict(network)
    network.run_until(lambda: any(item.process.core.proposer for item in network.followers))
    network.set_blocked_links(())
    network.run_until(network.has_converged)
    assert [item[0].code for item in outcomes] == ["outcome_unknown"] * 2
    assert network.get_turn_state() == "training"


def test_submission_follows_an_uncommitted_entry_and_a_second_one_waits(network):
    network.isolate_machines([network.leader])
    for signer, request in (
        (OPERATOR_KEY, commands.FundPool(1)),
        (HOLDER, SUBMISSION),
        (HOLDER, replace(SUBMISSION, nonce="second")),
    ):
        outcomes = network.post_request(signer, request)
        network.run_for(20)
    assert (count_uncommitted_entries(network), outcomes) == (2, [])
    network.set_blocked_links(())
    network.run_until(lambda: outcomes)
    assert outcomes[0].code == "state_conflict"
