"""Changes the recipe and the calibration of a running network."""

import asyncio
import tempfile
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import NamedTuple

import msgspec
from msgspec.structs import asdict

from mirelay.client.network_client import NetworkClient
from mirelay.client.synchronizer import WeightsSynchronizer
from mirelay.operator.administration import Change, Operator, find_differences
from mirelay.protocol.config_files import ConfigError, check_keys
from mirelay.protocol.network import RecipeRecord
from mirelay.tasks.pinning import load_pinned_task
from mirelay.tasks.recipe import RecipeSettings, decode_recipe, encode_recipe
from mirelay.tasks.task import Task
from mirelay.validation.calibration import encode_calibration
from mirelay.validation.turn_settings import load_turn_settings

# `adapt_calibration` follows the first two, and the third does not affect training.
_UNCALIBRATED_KEYS = ("learning_rate", "decay_version_count", "export_version_count")


class _Revision(NamedTuple):
    number: int
    recipe: RecipeSettings
    calibration_json: str


async def fetch_recipe(operator: Operator) -> RecipeSettings:
    async with operator.connect() as client:
        return (await _fetch_revision(operator, client)).recipe


async def change_recipe(
    operator: Operator, values: Mapping[str, object], explanation: str
) -> Change[RecipeSettings]:
    """Change settings that need no new calibration. A value may be text."""
    async with operator.connect() as client:
        previous = await _fetch_revision(operator, client)
    recipe = _replace_settings(previous.recipe, values)
    if recipe == previous.recipe:
        return Change(previous.number, recipe, recipe, None)
    for key, (old, new) in find_differences(previous.recipe, recipe).items():
        if key not in _UNCALIBRATED_KEYS or None in (old, new):
            raise ConfigError(
                f"The gate's limits were measured with {key}={old}, so honest turns could fail "
                f"with {new}. Run `mirelay network recalibrate {key}={new}` instead."
            )
    return await _record_revision(
        operator, previous, recipe, previous.calibration_json, explanation
    )


async def recalibrate_network(
    operator: Operator,
    values: Mapping[str, object],
    explanation: str,
    *,
    training_data: Path,
    secret_data: Path,
    step_count: int | None = None,
    on_progress: Callable[[float], None] | None = None,
) -> Change[RecipeSettings]:
    """Measure new limits with trial turns on the head, whose weights are then discarded."""
    # Imported here, because they load torch.
    from mirelay.tasks.recipe_fitting import fit_recipe
    from mirelay.tasks.runner import ModelRunner
    from mirelay.validation.calibrator import calibrate_gate

    async with operator.connect() as client:
        previous, status = await _fetch_revision(operator, client), await client.get_status()
        recipe = _replace_settings(previous.recipe, values)
        task = await _load_task(operator, client)
        secret_examples = await asyncio.to_thread(task.load_dataset, secret_data)
        if (fingerprint := secret_examples.compute_fingerprint()) != status.secret_data_hash:
            raise ConfigError(
                f"secret_data {secret_data} has hash {fingerprint}, but the ledger commits to "
                f"{status.secret_data_hash}."
            )
        training_examples = await asyncio.to_thread(task.load_dataset, training_data)
        with tempfile.TemporaryDirectory(dir=operator.directory) as name:
            head = await WeightsSynchronizer(client, Path(name)).get_weights(status.version)
    parameters, runner = status.parameters, ModelRunner(task)
    # A network of format 1 has no label counts yet.
    fields = {key: value for key, value in asdict(recipe).items() if value != ()}
    recipe = fit_recipe(runner, training_examples, fields, seed=0, pretrained_weights=head)
    result = calibrate_gate(
        runner,
        recipe,
        training_data=training_examples,
        secret_data=secret_examples,
        turn_seconds=parameters.turn_duration_ms / 1000,
        bits_per_parameter=parameters.bits_per_parameter,
        seed=previous.number,
        pipeline_depth=parameters.pipeline_depth,
        step_count=step_count,
        initial_weights=head,
        initial_version=status.version,
        on_progress=on_progress,
    )
    calibration_json = encode_calibration(result.calibration)
    change = await _record_revision(operator, previous, recipe, calibration_json, explanation)
    return msgspec.structs.replace(change, warnings=result.warnings)


async def _fetch_revision(operator: Operator, client: NetworkClient) -> _Revision:
    number = (await client.get_status()).recipe_revision
    record = await client.get_recipe(number)
    if record.recipe_json is not None:
        recipe = decode_recipe(record.recipe_json)
    else:  # Only a network of format 1 needs the task, whose imports take seconds.
        recipe, _ = load_turn_settings(await _load_task(operator, client), record)
    return _Revision(number, recipe, record.calibration_json)


async def _load_task(operator: Operator, client: NetworkClient) -> Task:
    specification = (await client.get_genesis()).task
    return await asyncio.to_thread(load_pinned_task, specification, operator.find_task_file())


def _replace_settings(recipe: RecipeSettings, values: Mapping[str, object]) -> RecipeSettings:
    check_keys(dict(values), RecipeSettings)
    return msgspec.convert({**asdict(recipe), **values}, RecipeSettings, strict=False)


async def _record_revision(
    operator: Operator,
    previous: _Revision,
    recipe: RecipeSettings,
    calibration_json: str,
    explanation: str,
) -> Change[RecipeSettings]:
    record = RecipeRecord(encode_recipe(recipe), calibration_json)
    receipt = await operator.change_recipe(previous.number + 1, record, explanation)
    return Change(previous.number + 1, previous.recipe, recipe, receipt)
