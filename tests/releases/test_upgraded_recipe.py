"""The recipe and the limits of a network of format 1 stay usable without a new calibration."""

import json

import numpy as np
import pytest

from mirelay.operator.recipes import change_recipe
from mirelay.protocol.config_files import ConfigError
from mirelay.tasks.pinning import load_pinned_task
from mirelay.tasks.registry import load_task
from mirelay.tasks.runner import ModelRunner
from mirelay.tasks.synthetic.image_options import TINY_TASK_OPTIONS
from mirelay.validation.calibration import adapt_calibration, decode_calibration
from mirelay.validation.copies import CopyDetector
from mirelay.validation.turn_settings import load_turn_settings
from tests.releases.test_stored_data import (
    ARCHIVE_PATHS,
    extract_archive,
    load_lines,
    start_stored_network,
)


async def test_rate_of_the_tasks_own_optimizer_can_be_lowered(tmp_path):
    async with start_stored_network(extract_archive(ARCHIVE_PATHS[0], tmp_path)) as network:
        specification = (await network.client.get_genesis()).task
        task = load_pinned_task(specification, None)
        rate = json.loads(specification.options_json)["learning_rate"]
        with pytest.raises(ConfigError, match="recalibrate"):
            await change_recipe(network.operator, {"learning_rate": 8 * rate}, "Faster")
        for _ in range(2):
            change = await change_recipe(network.operator, {"learning_rate": rate / 2}, "Slower")
        assert change.revision == 1
        norms = []
        for revision in (0, 1):
            recipe, calibration = load_turn_settings(
                task, await network.client.get_recipe(revision)
            )
            norms.append(adapt_calibration(calibration, recipe, 0).typical_norm)
    assert norms[1] == pytest.approx(norms[0] / 2)


@pytest.mark.parametrize(("cosine", "is_refused"), [(0.93, False), (0.99, True)])
def test_unmeasured_limit_admits_similar_turns_but_no_replay(tmp_path, cosine, is_refused):
    entry = json.loads(load_lines(extract_archive(ARCHIVE_PATHS[0], tmp_path) / "ledger.jsonl")[0])
    calibration = decode_calibration(entry["events"][0]["genesis"]["task"]["calibration_json"])
    first = ModelRunner(load_task("synthetic-images", TINY_TASK_OPTIONS)).create_initial_weights(0)
    generator, parent, child = np.random.default_rng(0), first.copy(), first.copy()
    delta, other = generator.normal(size=(2, len(first.parameters)))
    parent.parameters += delta
    child.parameters += (1 + cosine) * delta + np.sqrt(1 - cosine**2) * other
    detector = CopyDetector(len(delta), generator)
    for weights in (first, parent):
        detector.record_version(weights.compute_hash(), weights)
    assert (detector.find_copy(calibration, parent, child) is not None) == is_refused
