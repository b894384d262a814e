"""What a contributor does about the recipe's `epsilon` (F1743, F1839)."""

import asyncio
import importlib.util
import json

import numpy as np
import pytest
from msgspec.structs import replace

from mirelay.cli.sessions import Session
from mirelay.client.network_client import NetworkClient
from mirelay.contributor.examples import UsedExamples
from mirelay.contributor.key_backup import encode_backup
from mirelay.contributor.privacy_terms import require_shown_guarantee
from mirelay.contributor.requirements import Limits
from mirelay.contributor.state import StateError
from mirelay.contributor.submission import SelfCheckError
from mirelay.contributor.terms import TermsError
from mirelay.protocol.network import RecipeRecord
from mirelay.tasks.task import TaskError
from tests.contributor.network import TIMEOUT_S, run_validator
from tests.contributor.scripted import CrashingContributor, ScriptedContributor
from tests.support.commands import run_mirelay
from tests.support.contributor.key_backup import restore_with_new_data

pytestmark = pytest.mark.slow


@pytest.fixture
def set_epsilon(monkeypatch):
    """Clients see this epsilon, but train without noise, which keeps the tests fast."""

    def set_epsilon(epsilon):
        monkeypatch.setattr(RecipeRecord, "epsilon", epsilon)

    return set_epsilon


async def start_session(state, accepts_weaker_privacy=False):
    with state.lock_device() as device:
        session = Session(device, state.path, None, Limits())
        session.accepts_weaker_privacy = accepts_weaker_privacy
        await session.verify_contribution(None)


@pytest.mark.parametrize(
    ("recipe_json", "expected"), [('{"epsilon": 8}', 8), (None, None), ("x", None)]
)
def test_epsilon_is_read_from_the_recipe(recipe_json, expected):
    assert RecipeRecord(recipe_json, "{}").epsilon == expected


@pytest.mark.parametrize("epsilon", [None, 16])
async def test_weaker_guarantee_needs_agreement(network, set_epsilon, epsilon):
    state = await network.create_account()
    set_epsilon(8)
    await start_session(state)
    set_epsilon(epsilon)
    with pytest.raises(TermsError, match="you saw epsilon 8"):
        await network.contribute(state)  # It is already running.
    assert (await network.get_account(state)).turn_ids == ()
    with pytest.raises(TermsError, match="--accept-weaker-privacy"):
        await start_session(state)
    await start_session(state, accepts_weaker_privacy=True)
    assert (await network.contribute(state))[0].version == 1


async def test_outdated_record_stops_private_turns(network, set_epsilon, tmp_path):
    """F1943: `--new-data` ends the refusal, but only until the next own submission."""
    set_epsilon(8)
    await start_session(state := await network.create_account())
    (backup_path := tmp_path / "key.txt").write_text(
        encode_backup(state.load_key(), state.load_invite())
    )
    await network.contribute(state)
    for turn_id in (2, 3):
        outdated_record = state.used_examples_path.read_bytes()
        await network.contribute(state, network.create_options(seed=turn_id))
        await start_session(state)
        state.used_examples_path.write_bytes(outdated_record)
        with pytest.raises(StateError, match=f"turn {turn_id} .*copy nothing.*--new-data"):
            await start_session(state)
        arguments = ("key", "restore", backup_path, "--new-data", "--directory", state.path)
        await asyncio.to_thread(run_mirelay, *arguments)
        await start_session(state)


async def test_new_data_applies_until_a_result_is_submitted(network, set_epsilon):
    """F2193"""

    class InterruptedContributor(CrashingContributor):
        start_session = ScriptedContributor.start_session

        async def submit_result(self, turn, result):
            raise InterruptedError

    set_epsilon(8)
    await start_session(state := await network.create_account())
    await network.contribute(state)
    state.used_examples_path.unlink()
    await restore_with_new_data(state, state)
    with pytest.raises(InterruptedError):
        await network.contribute(
            state, network.create_options(seed=2), contributor_type=InterruptedContributor
        )
    await start_session(state)
    await network.contribute(state, network.create_options(seed=2))
    assert not state.new_data_marker_path.exists()


async def test_agreement_during_a_pending_turn_is_recorded(network, set_epsilon):
    """F1971"""
    set_epsilon(8)
    await start_session(state := await network.create_account())
    with pytest.raises(InterruptedError):
        await network.contribute(state, contributor_type=CrashingContributor)
    set_epsilon(None)
    await start_session(state, accepts_weaker_privacy=True)
    require_shown_guarantee(state, await network.client.get_recipe())


@pytest.mark.parametrize("epsilon", [None, 16, 8])
async def test_guarantee_of_the_last_turn_applies_without_a_record(
    network, monkeypatch, capsys, epsilon
):
    """F1971: as after a move to another machine, or an upgrade from 0.4.0."""

    async def get_recipe(client, revision=None):
        return RecipeRecord(json.dumps({"epsilon": 8 if revision == 0 else epsilon}), "{}")

    await network.contribute(state := await network.create_account())
    assert not (state.path / "privacy.json").exists()
    monkeypatch.setattr(NetworkClient, "get_recipe", get_recipe)
    monkeypatch.setattr("mirelay.cli.sessions.list_privacy_notices", lambda *_: ["The notice."])
    for _ in range(0 if epsilon == 8 else 2):
        with pytest.raises(TermsError, match="you saw epsilon 8"):
            await start_session(state)
    await start_session(state, accepts_weaker_privacy=epsilon != 8)
    assert "The notice." in capsys.readouterr().err
    await start_session(state)


@pytest.mark.parametrize("epsilon", [None, 8])
async def test_upload_of_a_failed_turn_spends_its_examples(network, set_epsilon, epsilon):
    uploaded_ids = []

    class WithdrawingContributor(ScriptedContributor):
        async def submit_result(self, turn, result):
            uploaded_ids.extend(np.frombuffer(result.example_ids, "<u8"))
            raise SelfCheckError("The test withdraws after the upload.")

    set_epsilon(epsilon)
    state = await network.create_account()
    receipts = await network.contribute(state, contributor_type=WithdrawingContributor)
    assert (receipts[0].version, len(uploaded_ids) >= 100) == (None, True)
    await (examples := UsedExamples(state)).update_from_lineage(network.client)
    assert set(examples.ids) == set(uploaded_ids if epsilon else ())


@pytest.fixture
async def lacks_opendp(network, monkeypatch, set_epsilon):
    await network.contribute(await network.create_account("first"))  # Its validator has started.
    find_spec = importlib.util.find_spec
    monkeypatch.setattr(
        importlib.util,
        "find_spec",
        lambda name, *rest: None if name == "opendp" else find_spec(name, *rest),
    )
    set_epsilon(8)


async def test_missing_extra_is_reported_before_the_ticket(network, lacks_opendp):
    with pytest.raises(TaskError, match="requires opendp"):
        await start_session(await network.create_account())


async def test_validator_without_the_extra_does_not_start(network, lacks_opendp):
    directory = network.directory / "other-validator"
    config = replace(network.validator_config, data_directory=directory)
    with pytest.raises(TaskError, match="requires opendp"):
        await asyncio.wait_for(run_validator(config), TIMEOUT_S)
