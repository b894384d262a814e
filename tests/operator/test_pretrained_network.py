"""A ResNet with BatchNorm, from its library's directory through a network to an export."""

import asyncio
import contextlib
import shutil
import sys

import pytest
import torch
from msgspec.structs import replace

from mirelay.operator.genesis.staging import stage_inputs
from mirelay.operator.recipes import fetch_recipe
from mirelay.protocol.tokens import encode_invite
from tests.contributor.network import run_network
from tests.contributor.scripted import ScriptedOptions
from tests.support.commands import run_mirelay_json
from tests.support.operator.pretrained_network import OPTIONS, create_examples, write_examples
from tests.tasks.backbone_models import load_model, save_model


@pytest.mark.slow
async def test_contributor_trains_a_pretrained_resnet_that_its_library_loads(tmp_path, monkeypatch):
    # Signal handlers require the main thread, which runs the network.
    monkeypatch.setattr("mirelay.cli.model.run_command", asyncio.run)

    def use_resnet(specification):
        specification = replace(
            specification,
            task="photo-classes",
            task_options=OPTIONS,
            checkpoint=save_model(tmp_path / "resnet", "transformers", "resnet"),
            training_data=write_examples(tmp_path / "training", 0, 2048),
            secret_data=write_examples(tmp_path / "secret", 1, 1024),
            step_count=6,
            recipe={"learning_rate": 0.001},
        )
        staged = stack.enter_context(stage_inputs(specification))
        shutil.rmtree(specification.checkpoint)
        return staged

    with contextlib.ExitStack() as stack:
        async with run_network(tmp_path, adapt_specification=use_resnet) as network:
            stack.close()
            options = ScriptedOptions(data_path=write_examples(tmp_path / "private", 2, 256))
            await network.contribute(await network.create_account(), options)
            turn = await network.wait_for_turn(1)
            assert (turn.version, turn.settlement.outcome) == (1, "paid"), turn.settlement
            with monkeypatch.context() as patch:  # Reading the recipe must not load the library.
                patch.setitem(sys.modules, "transformers", None)
                assert (await fetch_recipe(network.operator)).learning_rate == 0.001
            for version in "01":
                await asyncio.to_thread(
                    run_mirelay_json,
                    *("model", "export", "--invite", encode_invite(network.operator.invite)),
                    *("--version", version, "-o", tmp_path / "weights"),
                    *("--model-directory", tmp_path / version),
                )

    card = (tmp_path / "1/README.md").read_text()
    assert f"version 1 of the network `{network.operator.invite.network_id}`" in card
    (tmp_path / "directory").mkdir()
    assert (tmp_path / "1").stat().st_mode == (tmp_path / "directory").stat().st_mode
    modes = {path.stat().st_mode for path in (tmp_path / "1").iterdir()}
    assert modes == {(tmp_path / "weights").stat().st_mode}
    images, labels = create_examples(3, 512)
    losses, batch_counts = [], []
    for version in "01":
        model, transform, _ = load_model(tmp_path / version, "transformers")
        pixels = torch.stack([transform(image) for image in images])
        losses.append(model(pixels, labels=torch.from_numpy(labels)).loss)
        batch_counts.append(model.resnet.embedder.embedder.normalization.num_batches_tracked)
    assert losses[1] < losses[0]
    assert batch_counts == [1, 1]  # The pretrained statistics are kept.
