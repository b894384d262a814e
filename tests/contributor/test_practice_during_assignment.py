"""No practice turn may start while the device can still be assigned a real one."""

from unittest.mock import AsyncMock, Mock

import pytest

from mirelay.contributor import effects, host
from mirelay.contributor.core import ContributorCore
from mirelay.protocol.api import PresenceReply, QueueState
from mirelay.protocol.commands import AssignTurn
from mirelay.scheduling.scheduler import Scheduler
from tests.contributor.scripted import ScriptedContributor


def test_preparation_waits_until_no_assignment_is_possible():
    core = ContributorCore()

    def list_effects(effect_type):
        return [item for item in core.plan_effects(0) if isinstance(item, effect_type)]

    def finish_effect(effect_type, result=None):
        core.handle_result(0, *list_effects(effect_type), result)

    def answer_poll(**fields):
        reply = PresenceReply(QueueState.CALLED, 1000, 0, 0, "hash", revision="a", **fields)
        finish_effect(effects.SendPoll, reply)

    answer_poll()
    finish_effect(effects.UpdateUsedExamples)
    finish_effect(effects.PrepareTraining)
    finish_effect(effects.ObtainVersion, "hash")
    answer_poll(terms_revision=1)  # This poll has announced the weights.
    assert not list_effects(effects.PrepareTraining)
    answer_poll(terms_revision=1, is_assigning=True)
    assert not list_effects(effects.PrepareTraining)
    answer_poll(terms_revision=1)
    assert list_effects(effects.PrepareTraining)


async def test_reply_reports_an_uncommitted_assignment(network, monkeypatch):
    plan_commands, replies = Scheduler.plan_commands, []

    def plan_and_reply(scheduler):
        commands = plan_commands(scheduler)
        account_ids = [item.account_id for item in commands if isinstance(item, AssignTurn)]
        replies.extend(map(scheduler.create_presence_reply, account_ids))
        return commands

    monkeypatch.setattr(Scheduler, "plan_commands", plan_and_reply)
    state = await network.create_account()
    await network.contribute(state, network.create_options(), ScriptedContributor)
    assert {(reply.turn, reply.is_assigning) for reply in replies} == {(None, True)}


@pytest.mark.parametrize("has_turn", [False, True])
async def test_slow_device_practices_only_without_a_turn(monkeypatch, has_turn):
    for name in ("agree_to_deposit", "require_resources", "fetch_terms"):
        monkeypatch.setattr(host, name, AsyncMock(return_value="terms"))
    contributor = AsyncMock(has_trainer=True, practice_terms="terms")
    contributor.core.turn = Mock() if has_turn else None
    contributor.exceeds_max_latency.return_value = True
    await host.Contributor._prepare_training(contributor)
    assert contributor.measure_practice_budget.called is not has_turn
