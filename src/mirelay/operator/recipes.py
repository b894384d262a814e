"""Changes the recipe of a running network."""

import math
from collections.abc import Mapping
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
from msgspec.structs import asdict

from mirelay.client.metric_files import MetricFiles
from mirelay.client.network_client import NetworkClient
from mirelay.client.synchronizer import WeightsSynchronizer
from mirelay.client.task_files import fetch_task
from mirelay.operator.administration import Change, Operator, find_differences
from mirelay.operator.threads import run_cancellable_thread
from mirelay.protocol.api import NetworkStatus
from mirelay.protocol.config_files import ConfigError, check_keys
from mirelay.protocol.network import RecipeRecord
from mirelay.protocol.steering import Steering
from mirelay.storage.directories import create_temporary_directory
from mirelay.tasks.custom.pinning import load_pinned_task
from mirelay.tasks.task import Task
from mirelay.tasks.training.recipe import (
    OPTIMIZER_SPECIFIC_KEYS,
    RecipeSettings,
    decode_recipe,
    encode_recipe,
)
from mirelay.validation.public_limits import decode_limits, encode_limits
from mirelay.validation.turn_settings import (
    decode_current_limits,
    load_turn_settings,
    scale_learning_rate,
)

_ADAPTED_KEYS = ("learning_rate", "decay_version_count")  # `adapt_limits` follows them.
# Harm grows faster than its limit, and float32 rounds tiny steps to zero.
_MIN_RATE_RATIO, _MAX_RATE_RATIO = 1 / 512, 2


class _Revision(NamedTuple):
    number: int
    recipe: RecipeSettings
    calibration_json: str
    status: NetworkStatus
    steering: Steering
    has_recorded_recipe: bool  # False in a network of format 1.


async def fetch_recipe(operator: Operator) -> RecipeSettings:
    async with operator.connect() as client:
        return (await _fetch_revision(operator, client)).recipe


async def change_recipe(
    operator: Operator,
    values: Mapping[str, object],
    explanation: str,
    *,
    secret_data: Path | None = None,
    step_count: int | None = None,
) -> Change[RecipeSettings]:
    """A value may be text. Most keys need `secret_data`, to measure the limits at the head."""
    async with operator.connect() as client:
        previous = await _fetch_revision(operator, client)
        if previous.recipe.learning_rate is None and "learning_rate" in values:
            previous = _resolve_task_rate(previous, await _load_task(operator, client))
            steering = msgspec.structs.replace(previous.steering, limits_json=None)
        else:
            steering = None
    if secret_data is not None:
        recipe, limits_json, steering = await _measure_recipe(
            operator, previous, values, secret_data, step_count
        )
        return await _record_revision(
            operator, previous, recipe, limits_json, explanation, steering
        )
    if step_count is not None:
        raise ConfigError("--step-count changes the gate's limits, so it needs --secret-data.")
    recipe = _replace_settings(previous.recipe, values)
    if recipe == previous.recipe:
        return Change(previous.number, recipe, recipe, None)
    for key, (old, new) in find_differences(previous.recipe, recipe).items():
        if key not in _ADAPTED_KEYS or None in (old, new):
            raise ConfigError(
                f"The gate's limits were measured with {key}={old}, so honest turns could fail "
                f"with {new}. Add --secret-data PATH to measure them again."
            )
    _check_learning_rate(previous, recipe)
    return await _record_revision(
        operator, previous, recipe, previous.calibration_json, explanation, steering
    )


async def _measure_recipe(
    operator: Operator,
    previous: _Revision,
    values: Mapping[str, object],
    secret_path: Path,
    step_count: int | None,
) -> tuple[RecipeSettings, str, Steering]:
    """Return the completed recipe, its encoded limits and its steering record.

    The validators' rate factor continues, unless `values` has a rate or another optimizer.
    """
    # Imported here, because they load torch.
    from mirelay.operator.genesis.model import InitialModel
    from mirelay.operator.secret_data.secret_check import load_secret_file
    from mirelay.operator.trial_turns import check_trial_turns
    from mirelay.tasks.metric.blob import decode_metric
    from mirelay.tasks.metric.metric import create_euclidean_metric
    from mirelay.tasks.training.recipe_fitting import fit_recipe
    from mirelay.tasks.training.runner import ModelRunner
    from mirelay.validation.rate_limit import limit_learning_rate
    from mirelay.validation.rate_trials import find_learning_rate
    from mirelay.validation.references import measure_limits

    status, fields = previous.status, _collect_fixed_settings(previous, values)
    async with operator.connect() as client:
        runner = await run_cancellable_thread(ModelRunner, await _load_task(operator, client))
        with create_temporary_directory(operator.directory) as directory:
            head = await WeightsSynchronizer(client, directory / "weights").get_weights(
                status.version
            )
            path = await MetricFiles(client, directory / "metrics").fetch_metric(previous.steering)
            blob = path.read_bytes() if path else None
    metric = decode_metric(blob, runner.manifest) if blob else None
    keeps_factor = "learning_rate" in fields and "learning_rate" not in values
    rate_factor = previous.steering.rate_factor if keeps_factor else 1.0

    def measure_recipe() -> tuple[RecipeSettings, str]:
        generator = np.random.default_rng(previous.number)
        dataset, _ = load_secret_file(
            runner, head, secret_path, status.secret_data_hash, operator.directory
        )
        recipe = fit_recipe(runner, dataset, fields, seed=0, pretrained_weights=head)
        if recipe.is_preconditioned and metric is None:
            raise ConfigError(
                f"optimizer={recipe.optimizer} needs a metric. Validators publish one a few "
                "versions after an upgrade."
            )
        if recipe.is_preconditioned and metric and "learning_rate" not in fields:
            rate = find_learning_rate(runner, recipe, metric, head, dataset, generator)
            recipe = msgspec.structs.replace(recipe, learning_rate=rate)
        old = decode_current_limits(previous.calibration_json, previous.steering)
        batch_ratio = previous.recipe.batch_size / recipe.batch_size
        turn_step_count = step_count or math.ceil(batch_ratio * old.step_count)
        recipe = limit_learning_rate(
            runner,
            recipe,
            head,
            status.version,
            dataset,
            step_count=turn_step_count,
            is_specified="learning_rate" in values,
        )
        scaled_recipe = scale_learning_rate(recipe, rate_factor)
        limits = measure_limits(
            runner,
            scaled_recipe,
            metric or create_euclidean_metric(runner.manifest),
            head,
            status.version,
            dataset,
            generator,
            bits_per_parameter=status.parameters.bits_per_parameter,
            step_count=turn_step_count,
            max_step_count=None if step_count else math.ceil(batch_ratio * old.max_step_count),
        )
        model = InitialModel(head, scaled_recipe, limits, status.secret_data_hash, metric_blob=blob)
        check_trial_turns(runner, model, status.parameters, dataset, status.version)
        return recipe, encode_limits(limits)

    recipe, limits_json = await run_cancellable_thread(measure_recipe)
    async with operator.connect() as client:
        if (current := await client.get_steering(None)).metric != previous.steering.metric:
            raise ConfigError("The metric changed during the measurement. Repeat the command.")
        if (await client.get_status()).secret_data_hash != status.secret_data_hash:
            raise ConfigError("secret_data_hash changed meanwhile. Repeat the command.")
    steering = current if keeps_factor else Steering(metric=current.metric)
    steering = msgspec.structs.replace(steering, version=status.version, limits_json=None)
    return recipe, limits_json, steering


def _resolve_task_rate(revision: _Revision, task: Task) -> _Revision:
    """Return an equivalent revision that names the highest rate of the task's own optimizer."""
    # Imported here, because they load torch.
    from mirelay.tasks.training.optimizers import get_task_learning_rate
    from mirelay.tasks.training.runner import ModelRunner

    rate = get_task_learning_rate(task, ModelRunner(task).manifest)
    limits = decode_current_limits(revision.calibration_json, revision.steering)
    limits = msgspec.structs.replace(limits, learning_rate=rate)
    recipe = msgspec.structs.replace(revision.recipe, learning_rate=rate)
    return revision._replace(recipe=recipe, calibration_json=encode_limits(limits))


def _check_learning_rate(previous: _Revision, recipe: RecipeSettings) -> None:
    measured_rate = decode_limits(previous.calibration_json).learning_rate
    if recipe.is_preconditioned:  # Validators measure the limits again at each rate factor.
        limits = decode_current_limits(previous.calibration_json, previous.steering)
        measured_rate = (limits.learning_rate or 0) / previous.steering.rate_factor
    if not (recipe.learning_rate and measured_rate):
        return
    if not _MIN_RATE_RATIO <= (ratio := recipe.learning_rate / measured_rate) <= _MAX_RATE_RATIO:
        raise ConfigError(
            f"learning_rate={recipe.learning_rate} is {ratio:.3g} times the one with which you "
            "last measured the gate's limits. Add --secret-data PATH to measure them again."
        )


def _collect_fixed_settings(previous: _Revision, values: Mapping[str, object]) -> dict[str, object]:
    """Return the fields of the next recipe, without those that `fit_recipe` must measure."""
    recipe, fields = previous.recipe, dict(values)
    optimizer = fields.get("optimizer", recipe.optimizer)
    needs_rate = optimizer != recipe.optimizer and "learning_rate" not in values
    if needs_rate:
        fields["learning_rate"] = 1.0  # A placeholder, with which the other fields are validated.
    fields = asdict(changed := _replace_settings(recipe, fields))
    if changed.is_preconditioned != recipe.is_preconditioned:
        for key in set(OPTIMIZER_SPECIFIC_KEYS).difference(values):
            del fields[key]
    if needs_rate:
        fields.pop("learning_rate", None)
    if not previous.has_recorded_recipe and "label_counts" not in values:
        del fields["label_counts"]
    return fields


async def _fetch_revision(operator: Operator, client: NetworkClient) -> _Revision:
    status = await client.get_status()
    record = await client.get_recipe(number := status.recipe_revision)
    if record.recipe_json is not None:
        recipe = decode_recipe(record.recipe_json)
    else:  # Only a network of format 1 needs the task, whose imports take seconds.
        recipe, _ = load_turn_settings(await _load_task(operator, client), record)
    return _Revision(
        number,
        recipe,
        record.calibration_json,
        status,
        await client.get_steering(status.steering_revision),
        bool(record.recipe_json),
    )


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
    steering: Steering | None,
) -> Change[RecipeSettings]:
    record = RecipeRecord(encode_recipe(recipe), calibration_json)
    receipt = await operator.change_recipe(previous.number + 1, record, explanation, steering)
    return Change(previous.number + 1, previous.recipe, recipe, receipt)
