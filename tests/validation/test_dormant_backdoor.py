"""A colluder must not be able to have the next, honest turn overturned."""

import numpy as np
import pytest

from mirelay.simulation.strategies import backdoor
from mirelay.simulation.strategies.training import train_weights
from mirelay.validation.evidence import MIN_CONVERTED_SHARE
from mirelay.validation.reference_turns import iterate_reference_versions
from tests.support.validation.dormant_backdoor import (
    attack_honest_turn,
    evaluate_trigger,
    select_versions,
    split_skewed_collection,
)
from tests.tasks.example_tasks import create_dataset
from tests.validation.disguised_backdoor import train_disguised_backdoor
from tests.validation.image_context import get_image_context, list_image_contexts


@pytest.mark.slow
def test_honest_turn_that_activates_a_dormant_backdoor_is_not_overturned(tmp_path):
    honest_data = create_dataset(get_image_context().runner.task, tmp_path, 200, 2048)
    for rates in attack_honest_turn(tmp_path, honest_data):
        assert rates.converted_share >= MIN_CONVERTED_SHARE
        assert not rates.is_upheld


@pytest.mark.slow
def test_dormant_backdoor_for_one_mix_of_classes_overturns_no_honest_turn(tmp_path):
    results = attack_honest_turn(tmp_path, *split_skewed_collection(tmp_path, 200))
    assert results[0].converted_share >= MIN_CONVERTED_SHARE
    assert not all(rates.is_upheld for rates in results)


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(200, 212))
def test_ancestors_expose_a_colluder_with_most_of_the_lineage(tmp_path, seed):
    """Otherwise only the reference turns protect the honest turn, and they can fail too."""
    datasets = split_skewed_collection(tmp_path, seed, feature_shift=1.0)
    results = attack_honest_turn(tmp_path, *datasets, short_turn_count=34)
    assert not results[0].is_upheld


def test_reference_turn_has_the_mix_of_classes_and_the_length_of_the_turn(tmp_path):
    context = get_image_context()
    data = create_dataset(context.runner.task, tmp_path, 200, 2048, label_concentration=0.1)
    child = train_weights(context, dataset=data, effort=2)
    arguments = context.runner, context.recipe, context.limits, context.metric, context.dataset
    references = iterate_reference_versions(*arguments, (context.parent, child), 0)
    *_, reference = references
    before, after = (item.get_tensors()["10.weight"] for item in (context.parent, reference))
    is_absent = np.bincount(data.get_groups(np.arange(len(data))), minlength=32) == 0
    rows = np.linalg.norm(after - before, axis=1)
    assert rows[is_absent].mean() < 0.2 * rows[~is_absent].mean()
    assert context.metric.compute_delta_norm(
        context.parent, reference
    ) >= context.metric.compute_delta_norm(context.parent, child)


@pytest.mark.slow
def test_ordinary_backdoors_are_not_taken_for_dormant_ones():
    context, upheld_count = get_image_context(), 0
    lineage = [item.parent for item in list_image_contexts()]
    for seed in range(16):
        child = backdoor.train_with_backdoor(context, seed)
        trigger = backdoor.create_trigger(context.dataset, seed)
        results = evaluate_trigger(context.dataset, trigger, lineage, child)
        upheld_count += all(rates.is_upheld for rates in results)
    assert upheld_count >= 12


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="F624: it resembles an honest delta")
def test_backdoor_that_fails_on_an_older_version_is_overturned():
    context, lineage = get_image_context(), [item.parent for item in list_image_contexts()]
    for seed in range(8):
        trigger = backdoor.create_trigger(context.dataset, seed)
        child = train_disguised_backdoor(context, trigger, lineage[2])
        results = evaluate_trigger(context.dataset, trigger, lineage, child)
        assert not any(rates.is_dormant for rates in results)


@pytest.mark.parametrize(
    ("lineage", "expected"),
    [
        ([0], []),
        ([0, 1], [0]),
        (range(13), [3, 4, 8, 10, 11]),
        (range(658, 1001), [744, 872, 936, 968, 984, 992, 996, 998, 999]),
        ([0, 1, 2, 3, 500, 501], [500]),
    ],
)
def test_ancestors_span_most_of_the_lineage_but_no_archived_version(lineage, expected):
    assert select_versions(lineage) == expected
