"""The first segment of a delta is encoded before the slot, and fits every later parent."""

import dataclasses
from unittest.mock import AsyncMock, Mock

import numpy as np
import pytest
from msgspec.structs import replace

from mirelay.client.synchronizer import WeightsSynchronizer
from mirelay.contributor.head_tracker import HeldVersion
from mirelay.contributor.host import Contributor
from mirelay.contributor.work import fetch_terms
from mirelay.tasks.training.recipe import create_recipe, encode_recipe
from mirelay.validation.public_checks import interpolate_weights
from mirelay.validation.public_limits import adapt_limits
from mirelay.weights.manifest import Manifest
from mirelay.weights.segment import create_child, get_turn_byte_budget, link_segments
from tests.contributor.network import calibrate_once, run_network

TURN_ID = 7


def hold_weights(version, weights):
    return HeldVersion(version, weights.compute_hash(), weights)


async def start_split_turn(network, trainer, **recipe_fields):
    terms = await fetch_terms(network.client)
    recipe = create_recipe(trainer.runner.task, {"optimizer": "natural"} | recipe_fields)
    terms = dataclasses.replace(
        terms, recipe=replace(terms.recipe, recipe_json=encode_recipe(recipe))
    )
    budget = trainer.start_session(hold_weights(0, calibrate_once().weights), terms)
    trainer.limits = replace(trainer.limits, min_norm=0, max_norm=1e9)
    trainer.run_step()
    trainer.run_partial_step()
    return budget


def finish_turn(trainer):
    """Return the result on a new head, and the delta that it decodes to."""
    other = trainer.runner.create_initial_weights(1)
    head = hold_weights(1, interpolate_weights(trainer.base.weights, other, 0.01))
    trainer.rebase_session(head)
    trainer.run_step()
    result = trainer.check_result(trainer.encode_result(TURN_ID, trainer.get_trained_weights(), 1))
    child = create_child(
        head.weights, result.segments, parent_hash=head.weights_hash, turn_id=TURN_ID
    )
    assert child.compute_hash() == result.weights_hash
    return result, child


@pytest.mark.parametrize("byte_share", [1.0, 0.12])
async def test_result_starts_with_the_first_segment(network, trainer, byte_share):
    budget = await start_split_turn(network, trainer)
    assert trainer.encode_first_segment(trainer.get_trained_weights(), byte_share)
    first, manifest = trainer.first_segment, trainer.runner.manifest
    result, _ = finish_turn(trainer)

    assert len(result.segments) == 2
    assert result.segments[:1] == link_segments(
        manifest, result.parent_hash, TURN_ID, [first.content]
    )
    assert result.example_ids == first.example_ids
    fixed_bytes = 2 * budget.fixed_byte_count
    expected_bytes = fixed_bytes + byte_share * (budget.byte_count - fixed_bytes)
    assert 0.8 * expected_bytes < sum(map(len, result.segments)) <= expected_bytes
    trainer.discard_turn()
    assert trainer.first_segment is None


async def test_early_upload_has_the_header_of_a_network_with_frozen_blobs(network, trainer):
    """Only the manifest of such a network's weights has a `frozen_hash`, and not the task's."""
    await start_split_turn(network, trainer)
    assert trainer.encode_first_segment(trainer.get_trained_weights(), 1)
    manifest = Manifest(trainer.runner.manifest.tensors, 2, "0" * 64)
    trainer.base = hold_weights(0, dataclasses.replace(trainer.base.weights, manifest=manifest))
    host = Mock(trainer=trainer, _upload_segments=AsyncMock())
    turn = Mock(turn_id=TURN_ID, parent_hash=trainer.base.weights_hash)
    await Contributor.upload_first_segment(host, turn)
    trained = dataclasses.replace(trainer.get_trained_weights(), manifest=manifest)
    assert host._sent_segments == trainer.encode_result(TURN_ID, trained, 1).segments[:1]


async def test_two_segments_are_as_accurate_as_one(network, trainer):
    errors = []
    for is_split in (False, True):
        await start_split_turn(network, trainer)
        assert not is_split or trainer.encode_first_segment(trainer.get_trained_weights(), 1)
        _, child = finish_turn(trainer)
        trained = trainer.get_trained_weights().parameters
        delta = trained - trainer.base.weights.parameters
        errors.append(np.linalg.norm(child.parameters - trained) / np.linalg.norm(delta))
    assert errors[1] < 1.3 * errors[0] < 0.5


@pytest.mark.parametrize(("early_share", "late_share"), [(0.5, 0.5), (2, 0.99)])
async def test_both_segments_together_respect_the_cap(network, trainer, early_share, late_share):
    await start_split_turn(network, trainer)
    norm = trainer.metric.compute_delta_norm(trainer.base.weights, trainer.get_trained_weights())
    trainer.limits = replace(trainer.limits, max_norm=early_share * norm)
    assert trainer.encode_first_segment(trainer.get_trained_weights(), 1)
    content = trainer.first_segment.content
    _, child = finish_turn(trainer)
    if early_share > 1:  # The cap falls only after the first segment may have been uploaded.
        norm = trainer.metric.compute_delta_norm(trainer.base.weights, child)
        trainer.limits = replace(trainer.limits, max_norm=late_share * norm)
        _, child = finish_turn(trainer)

    max_norm = adapt_limits(trainer.limits, trainer.recipe, 1).max_norm
    norm = trainer.metric.compute_delta_norm(trainer.base.weights, child)
    assert 0.97 * max_norm < norm <= max_norm
    assert trainer.first_segment.content == content


async def test_delta_that_shrinks_in_a_rebase_has_one_segment(network, trainer):
    await start_split_turn(network, trainer, rebase_alpha=0.7)
    assert not trainer.encode_first_segment(trainer.get_trained_weights(), 1)
    assert len(finish_turn(trainer)[0].segments) == 1


class LosingContributor(Contributor):
    """The leader never stores its first attempt, as after a change of leader."""

    is_lost = True

    async def _upload_segments(self, turn, segments, ids):
        is_lost, self.is_lost = self.is_lost, False
        if not is_lost:
            await super()._upload_segments(turn, segments, ids)


@pytest.mark.slow
async def test_versions_of_two_segments_are_accepted_and_followed(tmp_path):
    def select_natural(specification):
        return replace(specification, recipe={"optimizer": "natural", "learning_rate": 0.02})

    async with run_network(tmp_path, adapt_specification=select_natural) as network:
        for seed, contributor_type in enumerate([Contributor, LosingContributor]):
            state = await network.create_account(f"account-{seed}")
            await network.contribute(state, network.create_options(seed=seed), contributor_type)
        versions = await network.client.get_versions(1, 2)
        assert [len(version.segments) for version in versions] == [2, 2]
        weights = await WeightsSynchronizer(network.client, tmp_path / "weights").get_weights(2)
        assert weights.compute_hash() == versions[1].weights_hash
        content = await network.client.poll_segment(2, lambda byte_count: None)
        bits = (await network.client.get_parameters()).bits_per_parameter
        assert len(content) == sum(blob.size_bytes for blob in versions[1].segments)
        assert len(content) <= get_turn_byte_budget(weights.manifest, bits)
