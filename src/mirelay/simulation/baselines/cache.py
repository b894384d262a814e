"""Stores the result of each baseline under a hash of its inputs, so that later runs reuse it."""

import math
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Literal

from blake3 import blake3

from mirelay.protocol.config_files import ConfigError
from mirelay.protocol.types import Message, encode_canonical_json
from mirelay.simulation.baselines.runs import (
    AVERAGED_VERSION_COUNT,
    BaselineInputs,
    load_scenario_task,
    resolve_reference_limits,
    run_pooled,
    run_reference,
)
from mirelay.simulation.history import PooledInterval, ReferenceTurn
from mirelay.simulation.json_files import load_json
from mirelay.simulation.performance.hardware import draw_cpu_speed
from mirelay.simulation.scenario import Scenario
from mirelay.storage.files import write_file_atomically
from mirelay.tasks.registry import find_task_source

BaselineRecord = ReferenceTurn | PooledInterval


class _BaselineFile(Message, frozen=True):
    records: list[BaselineRecord]
    format_version: Literal[1] = 1


class BaselineCache:
    def __init__(self, scenario: Scenario, inputs: BaselineInputs, directory: Path) -> None:
        self._scenario = scenario
        self._inputs = inputs
        self._directory = directory

    def obtain_reference(self, on_record: Callable[[], None]) -> list[BaselineRecord]:
        """Load the ideal relay, or run it. `on_record` may raise to cancel the run."""
        scenario, account_count = self._scenario, len(self._inputs.collection_paths)
        speeds = [draw_cpu_speed(scenario, index) for index in range(account_count)]
        options = scenario.task.options | scenario.reference.task_options
        limits = resolve_reference_limits(scenario, self._inputs)
        path = self._get_path("reference", [[options, limits], speeds, AVERAGED_VERSION_COUNT])
        return _obtain_records(path, run_reference(scenario, self._inputs), on_record)

    def obtain_pooled(self, on_record: Callable[[], None]) -> list[BaselineRecord]:
        if (settings := self._scenario.pooled) is None:
            return []
        recipe = settings.resolve_recipe(load_scenario_task(self._scenario, {}))
        path = self._get_path("pooled", [self._scenario.task.options, recipe, settings.step_count])
        return _obtain_records(path, run_pooled(self._scenario, self._inputs), on_record)

    def _get_path(self, name: str, settings: object) -> Path:
        scenario, inputs = self._scenario, self._inputs
        task, source = load_scenario_task(scenario, {}), find_task_source(scenario.task.name, None)
        paths = [inputs.test_data_path, inputs.training_data_path, *inputs.collection_paths]
        key = [
            settings,
            scenario.task.name,
            source and source.compute_hash(),
            task.recipe.batch_size,  # It selects the batches, and so the random masks, of scoring.
            scenario.seed,
            scenario.thread_count,
            inputs.weights.compute_hash(),
            [task.load_dataset(path).compute_fingerprint() for path in paths if path],
        ]
        return self._directory / f"{name}-{blake3(encode_canonical_json(key)).hexdigest(12)}.json"


def _obtain_records(
    path: Path, new_records: Iterable[BaselineRecord], on_record: Callable[[], None]
) -> list[BaselineRecord]:
    """`new_records` is lazy, and is consumed only if `path` is missing."""
    if path.exists():
        return load_json(path, _BaselineFile).records
    path.parent.mkdir(parents=True, exist_ok=True)
    records = []
    for record in new_records:
        on_record()
        if not math.isfinite(record.test_loss):
            raise ConfigError(
                f"Baseline {path.stem} has test_loss={record.test_loss}. Lower its learning rate."
            )
        records.append(record)
    write_file_atomically(path, encode_canonical_json(_BaselineFile(records)))
    return records
