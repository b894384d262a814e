"""F1151: no challenge is judged with damaged frozen weights, or with their cached outputs."""

import contextlib
import threading

import numpy as np
import pytest
from msgspec.structs import replace

from mirelay.operator.genesis.staging import stage_inputs
from mirelay.protocol.commands import OpenChallenge
from mirelay.tasks.pretrained.prefix_cache import PrefixCache
from mirelay.validation import gate
from mirelay.validation.findings import Finding, ReasonCode
from tests.contributor.network import BALANCE, run_network
from tests.contributor.scripted import ScriptedOptions
from tests.support.end_to_end.frozen_blobs import damage_frozen_files
from tests.support.gates import script_gate
from tests.support.operator.pretrained_network import OPTIONS, write_examples
from tests.tasks.backbone_models import save_model

pytestmark = pytest.mark.slow


@pytest.fixture
async def network(tmp_path, monkeypatch):
    """Its first turn is audited, and its window is open."""
    script_gate(monkeypatch)

    def use_frozen_layers(specification):
        specification = replace(
            specification,
            task="photo-classes",
            task_options=OPTIONS | {"trainable_modules": ["classifier"]},
            checkpoint=save_model(tmp_path / "model", "transformers", "vit"),
            training_data=write_examples(tmp_path / "training", 0, 512),
            secret_data=write_examples(tmp_path / "secret", 1, 1024),
            step_count=6,
            recipe={"learning_rate": 0.001},
        )
        return stack.enter_context(stage_inputs(specification))

    with contextlib.ExitStack() as stack:
        async with run_network(
            tmp_path, adapt_specification=use_frozen_layers, window_ms=600_000
        ) as network:
            options = ScriptedOptions(data_path=write_examples(tmp_path / "private", 2, 256))
            await network.contribute(await network.create_account(), options)
            await network.wait_for_turn(1, lambda turn: turn.audit)
            yield network


async def challenge_first_turn(network):
    key = (await network.create_account("challenger")).load_key()
    await network.client.submit_request(key, OpenChallenge(1, BALANCE, ""))
    return await network.wait_for_turn(1, lambda turn: not turn.open_challenge_count)


async def test_silent_damage_forfeits_nothing_and_leaves_no_cache(network, monkeypatch):
    directory, damage_results = network.validator_config.data_directory, []
    (marker_path := directory / "prefix-cache" / "marker").touch()

    def find_harm_if_damaged(runner, secret_data, limits, parent, *_, **__):
        if not damage_results:
            damage_frozen_files(directory, keeps_stamp=True)
        damage_results.append(
            all((array.view(np.uint8) == 1).all() for array in parent.frozen.values())
        )
        return Finding(ReasonCode.HARM) if damage_results[-1] else None

    monkeypatch.setattr(gate, "find_severe_harm", find_harm_if_damaged)
    turn = await challenge_first_turn(network)
    assert (turn.settlement, turn.dismissed_challenge_count) == (None, 1)
    assert damage_results[0]
    assert not marker_path.exists()


async def test_challenge_reads_no_stored_outputs(network, monkeypatch):
    find_severe_harm, read_entry = gate.find_severe_harm, PrefixCache._read_entry
    thread_state, paths, runners = threading.local(), set(), []

    def record_path(cache, *arguments):
        if getattr(thread_state, "is_challenge", False):
            paths.add(cache.shared_path)
        return read_entry(cache, *arguments)

    def mark_challenge(runner, *arguments, **options):
        thread_state.is_challenge = True
        runners.append(runner)
        try:
            return find_severe_harm(runner, *arguments, **options)
        finally:
            thread_state.is_challenge = False

    monkeypatch.setattr(PrefixCache, "_read_entry", record_path)
    monkeypatch.setattr(gate, "find_severe_harm", mark_challenge)
    assert (await challenge_first_turn(network)).dismissed_challenge_count == 1
    assert paths == {None}
    assert runners[0].task.prefix_cache.shared_path is not None
