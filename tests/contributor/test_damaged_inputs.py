"""The self-check uses only a verified metric and a verified parent (F1707)."""

import numpy as np
import pytest

from mirelay.client.errors import InvalidResponseError
from mirelay.client.metric_files import MetricFiles
from mirelay.contributor.work import fetch_terms
from mirelay.validator.terms import TermsReader


def flip_last_bit(path):
    content = path.read_bytes()
    path.write_bytes(content[:-1] + bytes([content[-1] ^ 1]))
    return content


async def test_damaged_metric_file_is_downloaded_again(network, tmp_path):
    files = MetricFiles(network.client, tmp_path / "metric-files")
    steering = await network.client.get_steering()
    expected = flip_last_bit(await files.fetch_metric(steering))
    assert (await files.fetch_metric(steering)).read_bytes() == expected


async def test_session_refuses_a_metric_that_was_damaged_after_its_download(
    network, trainer, tmp_path
):
    files = MetricFiles(network.client, tmp_path / "metric-files")
    terms = await fetch_terms(network.client, None, files)
    flip_last_bit(terms.metric_path)
    with pytest.raises(InvalidResponseError, match=terms.steering.metric.hash):
        trainer.warm_up(terms)


async def test_validator_reloads_the_metric_from_verified_bytes(network, trainer, tmp_path):
    reader = TermsReader(network.client, tmp_path / "metric-files", trainer.runner.manifest)
    await reader.fetch_terms()
    (path,) = (tmp_path / "metric-files").iterdir()
    expected = flip_last_bit(path)
    await reader.fetch_terms(reloads_metric=True)
    assert path.read_bytes() == expected


async def test_child_of_damaged_weights_is_never_submitted(network, caplog):
    def damage_parent(trainer):
        trainer.base.weights.parameters.view(np.uint32)[0] ^= 1
        return trainer.get_trained_weights()

    options = network.create_options(create_weights=damage_parent)
    (turn,) = await network.contribute(await network.create_account(), options)
    assert (turn.submission, turn.settlement.forfeited) == (None, 0)
    assert "version 0 is damaged" in caplog.text
