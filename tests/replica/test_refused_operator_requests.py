"""F907: refusals whose cause is outside the ledger, so that it can end at the same index."""

import pytest

from mirelay.protocol import commands
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.network import Role
from mirelay.protocol.rules_versions import MAX_RULES_VERSION
from mirelay.protocol.steering import Steering
from tests.deterministic.network_definition import OPERATOR_KEY, create_blob, create_message
from tests.deterministic.simulator import skip_signature_checks
from tests.support.replica.core import Network


@pytest.fixture
def core():
    with skip_signature_checks():
        yield Network(1).leader.process.core


def enqueue_request(core, request):
    """Return the code of the refusal, or None."""
    try:
        core.proposer.enqueue_request(create_message(OPERATOR_KEY, request))
    except RequestError as error:
        return error.code
    return None


def report_support(core, rules_version):
    for role, index in core.get_ledger().state.members:
        version = rules_version if role is Role.VALIDATOR else MAX_RULES_VERSION + 1
        core.proposer.rules_support.record_version(role, index, version)


def test_copy_of_a_refused_activation_does_not_apply_after_the_upgrade(core):
    request = commands.ActivateRules(MAX_RULES_VERSION + 1)
    report_support(core, MAX_RULES_VERSION)
    assert enqueue_request(core, request) is ErrorCode.STATE_CONFLICT
    report_support(core, MAX_RULES_VERSION + 1)
    assert enqueue_request(core, request) is ErrorCode.STATE_CONFLICT
    assert enqueue_request(core, commands.ActivateRules(MAX_RULES_VERSION + 1)) is None


def test_copy_of_a_refused_recipe_does_not_apply_after_the_upload_of_its_metric(core):
    record, metric = core.get_ledger().state.recipe_history[0], create_blob("metric")
    request = commands.ChangeRecipe(1, record, "", Steering(metric=metric))
    assert enqueue_request(core, request) is ErrorCode.SEGMENT_MISSING
    core.record_stored_blob(metric, 0)
    assert enqueue_request(core, request) is ErrorCode.SEGMENT_MISSING
    assert enqueue_request(core, commands.ChangeRecipe(1, record, "", request.steering)) is None


def test_retry_of_a_proposed_recipe_is_not_refused(core):
    record, metric = core.get_ledger().state.recipe_history[0], create_blob("metric")
    request = commands.ChangeRecipe(1, record, "", Steering(metric=metric))
    core.record_stored_blob(metric, 0)
    assert enqueue_request(core, request) is None
    last_index = core.node.last_index
    core.proposer.propose_entries(0)
    assert core.node.last_index == last_index + 1
    core.inventory.record_lost(metric.hash)
    assert enqueue_request(core, request) is None
