"""The recipe and the limits of a network of format 1 stay usable without a new calibration."""

import json

import pytest

from mirelay.operator.recipes import change_recipe
from mirelay.protocol.config_files import ConfigError
from mirelay.tasks.custom.pinning import load_pinned_task
from mirelay.validation.public_limits import adapt_limits
from mirelay.validation.turn_settings import load_turn_settings
from tests.support.releases.stored_data import (
    ARCHIVE_PATHS,
    extract_archive,
    start_stored_network,
)


@pytest.mark.slow
async def test_rate_of_the_tasks_own_optimizer_can_be_lowered(tmp_path):
    async with start_stored_network(extract_archive(ARCHIVE_PATHS[0], tmp_path)) as network:
        specification = (await network.client.get_genesis()).task
        task = load_pinned_task(specification, None)
        rate = json.loads(specification.options_json)["learning_rate"]
        with pytest.raises(ConfigError, match="--secret-data"):
            await change_recipe(network.operator, {"learning_rate": 8 * rate}, "Faster")
        for _ in range(2):
            change = await change_recipe(network.operator, {"learning_rate": rate / 2}, "Slower")
        assert change.revision == 1
        norms = []
        for revision in (0, 1):
            recipe, limits = load_turn_settings(task, await network.client.get_recipe(revision))
            norms.append(adapt_limits(limits, recipe, 0).reference_norm)
    assert norms[1] == pytest.approx(norms[0] / 2)
