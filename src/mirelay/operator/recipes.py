"""Changes the recipe and the calibration of a running network."""

from collections.abc import Callable, Mapping
from pathlib import Path
from typing import NamedTuple

import msgspec
from msgspec.structs import asdict

from mirelay.client.network_client import NetworkClient
from mirelay.client.synchronizer import WeightsSynchronizer
from mirelay.client.task_files import fetch_task
from mirelay.operator.administration import Change, Operator, find_differences
from mirelay.operator.initial_model import InitialModel
from mirelay.operator.minimum_turn import (
    check_minimum_turn,
    measure_minimum_turn_ms,
    save_minimum_turn_ms,
)
from mirelay.operator.revert_limits import has_deep_revert
from mirelay.operator.threads import run_cancellable_thread
from mirelay.protocol.api import NetworkStatus
from mirelay.protocol.config_files import ConfigError, check_keys
from mirelay.protocol.network import RecipeRecord
from mirelay.storage.directories import create_temporary_directory
from mirelay.tasks.pinning import load_pinned_task
from mirelay.tasks.recipe import RecipeSettings, decode_recipe, encode_recipe
from mirelay.tasks.task import Task
from mirelay.validation.calibration import adapt_calibration, decode_calibration, encode_calibration
from mirelay.validation.turn_settings import load_turn_settings

# `adapt_calibration` follows the first two, and the third does not affect training.
_UNCALIBRATED_KEYS = ("learning_rate", "decay_version_count", "export_version_count")
# To the calibrated rate. Harm grows faster than its limit, and float32 rounds tiny steps to zero.
_MIN_RATE_RATIO, _MAX_RATE_RATIO = 1 / 512, 2


class _Revision(NamedTuple):
    number: int
    recipe: RecipeSettings
    calibration_json: str
    status: NetworkStatus
    has_recorded_recipe: bool  # False in a network of format 1.


async def fetch_recipe(operator: Operator) -> RecipeSettings:
    async with operator.connect() as client:
        return (await _fetch_revision(operator, client)).recipe


async def change_recipe(
    operator: Operator, values: Mapping[str, object], explanation: str
) -> Change[RecipeSettings]:
    """Change settings that need no new calibration. A value may be text."""
    async with operator.connect() as client:
        previous = await _fetch_revision(operator, client)
        if previous.recipe.learning_rate is None and "learning_rate" in values:
            previous = _resolve_task_rate(previous, await _load_task(operator, client))
    recipe = _replace_settings(previous.recipe, values)
    if recipe == previous.recipe:
        return Change(previous.number, recipe, recipe, None)
    for key, (old, new) in find_differences(previous.recipe, recipe).items():
        if key not in _UNCALIBRATED_KEYS or None in (old, new):
            raise ConfigError(
                f"The gate's limits were measured with {key}={old}, so honest turns could fail "
                f"with {new}. Run `mirelay network recalibrate {key}={new}` instead."
            )
    _check_learning_rate(previous, recipe)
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
    from mirelay.operator.secret_check import load_secret_file
    from mirelay.operator.trial_turns import run_trial_turns
    from mirelay.operator.used_examples import require_disjoint_datasets
    from mirelay.tasks.recipe_fitting import fit_recipe
    from mirelay.tasks.runner import ModelRunner
    from mirelay.validation.calibrator import calibrate_gate

    async with operator.connect() as client:
        previous = await _fetch_revision(operator, client)
        status, fields = previous.status, _collect_fixed_settings(previous, values)
        task = await _load_task(operator, client)
        training_examples = await run_cancellable_thread(task.load_dataset, training_data)
        with create_temporary_directory(operator.directory) as temporary_directory:
            head = await WeightsSynchronizer(client, temporary_directory).get_weights(
                status.version
            )
    parameters, runner = status.parameters, ModelRunner(task)
    secret_examples, _ = load_secret_file(
        runner, head, secret_data, status.secret_data_hash, operator.directory
    )
    require_disjoint_datasets(training_examples, secret_examples)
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
    minimum_turn_ms = measure_minimum_turn_ms(runner, recipe, head, training_examples, parameters)
    check_minimum_turn(parameters, minimum_turn_ms)
    warnings = result.warnings + run_trial_turns(
        runner,
        InitialModel(head, recipe, result.calibration, status.secret_data_hash),
        parameters,
        training_data=training_examples,
        secret_data=secret_examples,
        version=status.version,
    )
    await _require_unchanged_inputs(operator, status)
    calibration_json = encode_calibration(result.calibration)
    change = await _record_revision(operator, previous, recipe, calibration_json, explanation)
    save_minimum_turn_ms(operator.directory, minimum_turn_ms)
    return msgspec.structs.replace(change, warnings=warnings)


def _resolve_task_rate(revision: _Revision, task: Task) -> _Revision:
    """Return an equivalent revision that names the highest rate of the task's own optimizer."""
    parameters = [item for item in task.create_model().parameters() if item.requires_grad]
    groups = task.recipe.create_optimizer(parameters).param_groups
    rate = max(float(group["lr"]) for group in groups)
    calibration = decode_calibration(revision.calibration_json)
    calibration = msgspec.structs.replace(calibration, learning_rate=rate)
    recipe = msgspec.structs.replace(revision.recipe, learning_rate=rate)
    return revision._replace(recipe=recipe, calibration_json=encode_calibration(calibration))


def _check_learning_rate(previous: _Revision, recipe: RecipeSettings) -> None:
    """Refuse a rate far from that of the trial turns. Only `recalibrate` has the data for more."""
    changed_keys = sorted(find_differences(previous.recipe, recipe))
    if changed_keys == ["export_version_count"]:
        return
    calibration = decode_calibration(previous.calibration_json)
    adapted = adapt_calibration(calibration, recipe, previous.status.version)
    ratio = adapted.typical_norm / calibration.typical_norm
    if not _MIN_RATE_RATIO <= ratio <= _MAX_RATE_RATIO:
        assignments = " ".join(f"{key}={getattr(recipe, key)}" for key in changed_keys)
        raise ConfigError(
            f"The next turn would have {ratio:.3g} times the learning rate with which the gate's "
            "limits were measured, so honest turns could fail. Run `mirelay network recalibrate "
            f"{assignments}` instead."
        )


def _collect_fixed_settings(previous: _Revision, values: Mapping[str, object]) -> dict[str, object]:
    """Return the fields of the next recipe, without those that `fit_recipe` must measure."""
    recipe, fields = previous.recipe, dict(values)
    optimizer = fields.get("optimizer", recipe.optimizer)
    needs_rate = optimizer != recipe.optimizer and "learning_rate" not in values
    if needs_rate:
        fields["learning_rate"] = 1.0  # A placeholder, with which the other fields are validated.
    fields = asdict(_replace_settings(recipe, fields))
    if needs_rate:
        del fields["learning_rate"]
    if not previous.has_recorded_recipe and "label_counts" not in values:
        del fields["label_counts"]
    return fields


async def _require_unchanged_inputs(operator: Operator, previous: NetworkStatus) -> None:
    """A calibration can take an hour, during which other commands may commit."""
    async with operator.connect() as client:
        status = await client.get_status()
        if await has_deep_revert(client, previous.version, status.version):
            raise ConfigError(
                f"Version {previous.version} was reverted during the calibration. "
                "Repeat the command."
            )
    differences = find_differences(previous, status)
    differences |= find_differences(previous.parameters, status.parameters)
    for key in ("secret_data_hash", "turn_duration_ms", "pipeline_depth"):
        if key in differences:
            old, new = differences[key]
            raise ConfigError(
                f"{key} changed from {old} to {new} during the calibration. Repeat the command."
            )


async def _fetch_revision(operator: Operator, client: NetworkClient) -> _Revision:
    status = await client.get_status()
    record = await client.get_recipe(number := status.recipe_revision)
    if record.recipe_json is not None:
        recipe = decode_recipe(record.recipe_json)
    else:  # Only a network of format 1 needs the task, whose imports take seconds.
        recipe, _ = load_turn_settings(await _load_task(operator, client), record)
    return _Revision(number, recipe, record.calibration_json, status, bool(record.recipe_json))


async def _load_task(operator: Operator, client: NetworkClient) -> Task:
    specification = await fetch_task(client, operator.directory)
    return await run_cancellable_thread(load_pinned_task, specification, operator.find_task_file())


def _replace_settings(recipe: RecipeSettings, values: Mapping[str, object]) -> RecipeSettings:
    check_keys(dict(values), RecipeSettings)
    fields = {**asdict(recipe), **values}
    if isinstance(text := fields["label_counts"], str):
        try:
            fields["label_counts"] = msgspec.json.decode(text)
        except msgspec.DecodeError:
            raise ConfigError(f"label_counts={text} must be an array, such as [].") from None
    return msgspec.convert(fields, RecipeSettings, strict=False)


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
