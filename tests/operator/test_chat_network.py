"""A language model, from its directory through a paid turn to an export."""

import asyncio
import contextlib
import shutil
import sys

import aiohttp
import pytest
from msgspec.structs import replace

from mirelay.cli.indexing import index_with_progress
from mirelay.client.task_files import fetch_task
from mirelay.contributor.review.session import PAGE_SIZE
from mirelay.operator.genesis.staging import stage_inputs
from mirelay.operator.secret_data.rotation import rotate_secret_data
from mirelay.operator.secret_data.used_examples import UsedExamples
from mirelay.protocol.config_files import ConfigError
from mirelay.protocol.tokens import encode_invite
from mirelay.tasks.custom.pinning import load_pinned_task
from mirelay.tasks.text.formats import TextFormat, use_text_format
from tests.contributor.network import run_in_background, run_network
from tests.contributor.scripted import ScriptedContributor, ScriptedOptions, wait_for_condition
from tests.support.commands import run_mirelay_json
from tests.tasks.backbone_models import import_library
from tests.tasks.sequence_models import (
    TEMPLATE,
    create_conversation,
    save_chat_model,
    write_records,
)

pytestmark = pytest.mark.slow


def write_numbers(path, numbers):
    return write_records(path, *(create_conversation(str(item), f"{item:o}") for item in numbers))


@contextlib.asynccontextmanager
async def run_review(state, data_path):
    """Yield a client for the address that the command prints."""
    arguments = "-m", "mirelay", "review", data_path, "--no-browser", "--directory", state.path
    process = await asyncio.create_subprocess_exec(
        sys.executable, *arguments, stdout=asyncio.subprocess.PIPE
    )
    try:
        url = (await process.stdout.readline()).split()[1].decode()
        async with aiohttp.ClientSession(url, raise_for_status=True) as client:
            yield client
    finally:
        process.terminate()
        await process.communicate()


async def check_exclusions(network, data_path):
    """One process sees exclusions while it waits, and just before a submission."""
    state, contributors = await network.create_account("other"), []
    options = ScriptedOptions(data_path=write_numbers(data_path, range(3, 4096, 8)))

    async def exclude_page():
        items = (await (await review.post("items", json={})).json())["items"]
        await review.post("decisions", json={"excluded_keys": [item["key"] for item in items]})

    class ReviewingContributor(ScriptedContributor):
        def __init__(self, *arguments):
            super().__init__(*arguments)
            contributors.append(self)

        async def submit_result(self, turn, result):
            assert len(self.trainer.dataset) == 512 - (turn.turn_id - 1) * PAGE_SIZE
            if turn.turn_id == 2:
                await exclude_page()
            await super().submit_result(turn, result)

    await network.operator.set_paused(True)
    turns = network.contribute(state, options, ReviewingContributor, turn_count=2)
    async with run_review(state, data_path) as review, run_in_background(turns) as task:
        await wait_for_condition(lambda: any(item.core.is_cache_filled for item in contributors))
        cache = contributors[0].trainer.runner.task.prefix_cache
        assert cache._get_connection().execute("SELECT count(*) FROM entries").fetchone()[0] >= 100
        await exclude_page()
        await wait_for_condition(lambda: cache.byte_count == 0)
        await network.operator.set_paused(False)
        await task
    withdrawn, submitted = [await network.wait_for_turn(turn_id) for turn_id in (2, 3)]
    assert (withdrawn.submission, withdrawn.settlement.outcome) == (None, "abandoned")
    assert submitted.submission is not None


async def test_tokenizer_reaches_contributor_validator_and_export(tmp_path, monkeypatch, capsys):
    # Signal handlers require the main thread, which runs the network.
    for name in ("model", "model_comparison"):
        monkeypatch.setattr(f"mirelay.cli.{name}.run_command", asyncio.run)
    (data_path := tmp_path / "conversations").mkdir()
    write_numbers(data_path / "good.jsonl", range(2, 4096, 16))
    write_records(data_path / "bad.jsonl", create_conversation("Hi"))

    def use_chat(specification):
        specification = replace(
            specification,
            task="chat",
            task_options={"trainable_modules": ["*.layers.2"]},
            checkpoint=save_chat_model(tmp_path / "model"),
            training_data=write_numbers(tmp_path / "training.jsonl", range(0, 4096, 4)),
            secret_data=write_numbers(tmp_path / "secret.jsonl", range(1, 4096, 4)),
            step_count=6,
        )
        staged = stack.enter_context(stage_inputs(specification))
        shutil.rmtree(specification.checkpoint)
        index_with_progress("chat", staged.task_options, data_path)
        assert "(has no reply of the assistant):\n  bad.jsonl:1" in capsys.readouterr().err
        return staged

    with contextlib.ExitStack() as stack:
        async with run_network(tmp_path, adapt_specification=use_chat) as network:
            stack.close()
            assert "processor_file" not in (await network.client.get_genesis()).task.options_json
            options = ScriptedOptions(data_path=data_path)
            await network.contribute(await network.create_account(), options)
            turn = await network.wait_for_turn(1)
            assert (turn.version, turn.settlement.outcome) == (1, "paid"), turn.settlement
            await asyncio.to_thread(
                run_mirelay_json,
                *("model", "export", "--invite", encode_invite(network.operator.invite)),
                *("-o", tmp_path / "weights", "--model-directory", tmp_path / "export"),
            )
            comparison = await asyncio.to_thread(
                run_mirelay_json,
                "model",
                "run",
                "7",
                "--invite",
                encode_invite(network.operator.invite),
            )
            await check_exclusions(network, tmp_path / "other.jsonl")
    generator = import_library("transformers").pipeline("text-generation", str(tmp_path / "export"))
    assert generator.tokenizer.chat_template.endswith(f"\n{TEMPLATE}{{% endif %}}")
    (output,) = generator([{"role": "user", "content": "7"}], max_new_tokens=128)
    expected = output["generated_text"][-1]["content"].strip()
    assert (comparison["version"], comparison["exported_output"]) == (1, expected)


async def test_rotation_refuses_records_that_0_4_0_used(tmp_path):
    """F1934: `system_prompt` gives them other ids now."""
    records = (
        {"system_prompt": "Octal", "question": str(item), "response": f"{item:o}"}
        for item in range(2, 4096, 4)
    )
    path = write_records(tmp_path / "used.jsonl", *records)

    def use_chat(specification):
        specification = replace(
            specification,
            task="chat",
            task_options={"trainable_modules": ["*.layers.2"]},
            checkpoint=save_chat_model(tmp_path / "model"),
            training_data=write_numbers(tmp_path / "training.jsonl", range(0, 4096, 4)),
            secret_data=write_numbers(tmp_path / "secret.jsonl", range(1, 4096, 4)),
            step_count=6,
        )
        return stack.enter_context(stage_inputs(specification))

    with contextlib.ExitStack() as stack:
        async with run_network(
            tmp_path, adapt_specification=use_chat, has_validator=False
        ) as network:
            directory = network.operator.directory
            task = load_pinned_task(await fetch_task(network.client, tmp_path), None)
            with use_text_format(TextFormat.CREDENTIALS):
                UsedExamples(directory).save_record("earlier", task.load_dataset(path))
            with pytest.raises(ConfigError, match="already used in the dataset earlier"):
                await rotate_secret_data(directory.parent, path)
