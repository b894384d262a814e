"""The validator process, against a real replica."""

import errno

import msgspec
import pytest

from mirelay.client.errors import NetworkUnavailableError
from mirelay.client.network_client import NetworkClient
from mirelay.operator.monitoring.health import fetch_network_health
from mirelay.protocol.commands import OpenChallenge, ReportGate
from mirelay.protocol.config_files import ConfigError
from mirelay.protocol.events import ChallengeClosed
from mirelay.protocol.records import Outcome
from mirelay.validation import gate
from mirelay.validation.findings import Finding, ReasonCode
from mirelay.validator.process import run_validator
from mirelay.validator.segments import SegmentPrefetcher
from tests.contributor.network import BALANCE, run_network, write_dataset
from tests.contributor.scripted import ScriptedContributor, get_parent_weights

pytestmark = pytest.mark.slow


async def test_invalid_submissions_are_rejected_with_their_cause(tmp_path):
    alterations = {
        "invalid_segment": {"segments": (b"not a segment",)},
        "hash_mismatch": {"weights_hash": "f" * 64},
        "norm_too_small": {},
    }
    remaining = list(alterations.values())

    class AlteringContributor(ScriptedContributor):
        async def check_result(self, turn, result):
            return msgspec.structs.replace(result, **remaining.pop(0))

    async with run_network(tmp_path) as network:
        options = network.create_options(
            create_weights=get_parent_weights, is_self_check_enabled=False
        )
        state = await network.create_account(balance=1200)
        receipts = await network.contribute(state, options, AlteringContributor, turn_count=3)
    assert [turn.settlement.reason_code for turn in receipts] == list(alterations)
    assert {turn.settlement.outcome for turn in receipts} == {Outcome.REJECTED}


async def test_own_failures_and_a_lost_race_cause_no_rejection(tmp_path, monkeypatch):
    failures = [NetworkUnavailableError("No blob."), OSError(errno.ENOSPC, "No space")]
    take_segments, submit_request = SegmentPrefetcher.take_segments, NetworkClient.submit_request

    async def fail_first(*arguments):
        if failures:
            raise failures.pop()
        return await take_segments(*arguments)

    async def report_twice(client, key, request):
        if isinstance(request, ReportGate):
            await submit_request(client, key, msgspec.structs.replace(request, nonce="first"))
        return await submit_request(client, key, request)

    monkeypatch.setattr(SegmentPrefetcher, "take_segments", fail_first)
    monkeypatch.setattr(NetworkClient, "submit_request", report_twice)
    async with run_network(tmp_path) as network:
        await network.contribute(await network.create_account())
        assert (await network.wait_for_turn(1)).settlement.outcome is Outcome.PAID
    assert not failures


async def test_challenge_is_upheld_only_for_harm_and_the_gate_continues(tmp_path, monkeypatch):
    async with run_network(tmp_path, window_ms=600_000) as network:
        client, state = network.client, await network.create_account()
        challenger = await network.create_account("challenger")
        await network.contribute(state)

        async def challenge_turn(evidence):
            request = OpenChallenge(1, BALANCE, evidence)
            index = (await client.submit_request(challenger.load_key(), request)).ledger_index
            while True:
                index += 1
                await client.get_head(min_index=index)
                (entry,) = await client.get_ledger(index, 1)
                for event in entry.events:
                    if isinstance(event, ChallengeClosed):
                        return event

        dismissed = await challenge_turn("")
        assert (dismissed.is_upheld, "found no harm" in dismissed.explanation) == (
            False,
            True,
        )
        findings = iter([harm := Finding(ReasonCode.HARM), None])
        with monkeypatch.context() as patch:
            patch.setattr(gate, "find_severe_harm", lambda *_, **__: next(findings, harm))
            assert (await challenge_turn("")).is_upheld is None
            dismissed = await challenge_turn("trigger")
            assert (dismissed.is_upheld, "evidence is invalid" in dismissed.explanation) == (
                False,
                True,
            )
            assert (await challenge_turn("")).is_upheld
        assert (await client.get_turn(1)).settlement.outcome is Outcome.OVERTURNED
        (turn,) = await network.contribute(state)
        assert (turn.parent_version, turn.version) == (2, 3)


async def test_other_secret_data_is_refused(tmp_path):
    async with run_network(tmp_path, has_validator=False) as network:
        other_data = write_dataset(tmp_path / "other.json", 99, 16_384)
        config = msgspec.structs.replace(network.validator_config, secret_data=other_data)
        with pytest.raises(ConfigError, match="but the ledger commits to"):
            await run_validator(config)
        (validator,) = (await fetch_network_health(network.operator.invite)).scheduler.validators
        assert "but the ledger commits to" in validator.problem
