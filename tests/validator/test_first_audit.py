"""A validator that has just started scores a turn against the same versions as any other."""

from unittest.mock import AsyncMock, Mock

from mirelay.validation import score
from mirelay.validation.output_cache import STACK_LENGTH
from mirelay.validator import jobs
from tests.contributor.network import BALANCE, run_network


async def test_first_audit_uses_the_whole_stack(tmp_path, monkeypatch):
    monkeypatch.setattr(jobs, "check_submission", lambda *_: None)
    monkeypatch.setattr(score, "measure_benefit", Mock(wraps=score.measure_benefit))
    async with run_network(tmp_path, has_validator=False) as network:
        account = await network.create_account(balance=20 * BALANCE)
        for turn_count in (STACK_LENGTH + 1, 1):
            async with network.run_validator():
                for _ in range(turn_count):
                    *_, turn = await network.contribute(account, network.create_options(32))
                await network.wait_for_turn(turn.turn_id)
        hashes = [version.weights_hash for version in await network.client.get_versions(0)]
    assert len(hashes) == STACK_LENGTH + 3
    assert score.measure_benefit.call_args.args[1] == hashes


async def test_version_that_equals_an_ancestor_is_scored_as_its_own_step():
    hashes = ["first", "second", "third", "second"]
    lineage = [Mock(version=index, weights_hash=item) for index, item in enumerate(hashes)]
    worker, reader, follower = AsyncMock(), AsyncMock(), AsyncMock()
    worker.run_function.return_value, reader.list_lineage.return_value = None, lineage
    follower.repeats_undone_turns.return_value = follower.repeats_ancestors.return_value = False
    await jobs.JobRunner(Mock(), worker, worker, reader, Mock(), follower)._score_turn(Mock(), None)
    worker.run_function.assert_awaited_with(jobs.score_turn, worker.cache, None, hashes)
