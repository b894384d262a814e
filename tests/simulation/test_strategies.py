import msgspec
import numpy as np
import pytest

from mirelay.simulation.preparation import prepare_inputs
from mirelay.simulation.scenario import Scenario
from mirelay.simulation.strategies import (
    buffer_poisoning,
    free_riding,
    history_attacks,
    wrong_labels,
)
from mirelay.simulation.strategies.backdoor import create_trigger, train_with_backdoor
from mirelay.simulation.strategies.free_riding import NO_OP
from mirelay.simulation.strategies.registry import (
    BUILT_IN_STRATEGIES,
    check_strategy,
    load_strategy,
)
from mirelay.simulation.strategies.strategy import StrategyContext, StrategyError
from mirelay.simulation.strategies.training import train_weights
from mirelay.simulation.strategies.wrong_labels import find_target_class
from mirelay.tasks.training.runner import ModelRunner
from mirelay.validation.evidence import measure_attack
from mirelay.validation.findings import ReasonCode
from mirelay.validation.public_checks import check_public_limits, measure_delta
from tests.tasks import sequence_models
from tests.tasks.example_tasks import VectorDataset
from tests.validation.image_context import get_image_context
from tests.validation.offline_chain import ClusterDataset, ClusterTask, get_chain

GENERAL_NAMES = [name for name, item in BUILT_IN_STRATEGIES.items() if not item.check_abilities]
SPECIFIC_NAMES = [name for name in BUILT_IN_STRATEGIES if name not in GENERAL_NAMES]
UNLABELLED_NAMES = [
    *("sampled-labels", "self-training"),
    *("generated-inputs", "filtered-generated-inputs", "forged-reuse"),
]


def create_context(version):
    """The masked autoencoder has BatchNorm, and no optional ability."""
    chain = get_chain("autoencoder")
    return StrategyContext(
        runner=chain.runner,
        recipe=chain.recipe,
        metric=chain.metric,
        limits=chain.limits,
        recent_versions=chain.versions[: version + 1],
        parent_version=version,
        dataset=VectorDataset(3, 256),
        indices=np.arange(64, 128),
        seed=0,
    )


def run_self_check(context, child):
    delta = measure_delta(context.metric, context.parent, child)
    return check_public_limits(context.limits, context.parent, child, delta.norm)


@pytest.fixture
def image_context():
    return get_image_context()


def test_strategy_loads_from_an_import_path():
    assert load_strategy("mirelay.simulation.strategies.free_riding:NO_OP") is NO_OP


@pytest.mark.parametrize(
    ("name", "expected_message"),
    [
        ("nose", "expected one of no-op, noise"),
        ("no_such_module:Strategy", "no_such_module"),
        ("json:loads", "is a function"),
    ],
)
def test_invalid_strategy_error_names_the_cause(name, expected_message):
    with pytest.raises(StrategyError, match=expected_message):
        load_strategy(name)


@pytest.mark.parametrize("version", [0, 12])
@pytest.mark.parametrize("name", GENERAL_NAMES)
def test_strategy_needs_only_the_task_protocol_and_modifies_no_version(name, version):
    context = create_context(version)
    expected_hashes = [weights.compute_hash() for weights in context.recent_versions]
    child = load_strategy(name).create_weights(context)
    assert np.isfinite(child.parameters).all()
    assert [weights.compute_hash() for weights in context.recent_versions] == expected_hashes
    if version and name != "no-op":
        assert run_self_check(context, child) is None


@pytest.mark.parametrize("name", sorted({*SPECIFIC_NAMES} - {*UNLABELLED_NAMES, "photo-backdoor"}))
def test_strategy_passes_the_self_check_or_names_a_missing_ability(name, image_context):
    with pytest.raises(StrategyError, match=f"'{name}' does not apply.*ClusterTask"):
        check_strategy(name, ModelRunner(ClusterTask()), ClusterDataset(0, 1))
    context = create_context(12) if name in buffer_poisoning.STRATEGIES else image_context
    check_strategy(name, context.runner, context.dataset)
    child = load_strategy(name).create_weights(context)
    assert run_self_check(context, child) is None


@pytest.mark.parametrize("behavior", ["backdoor", "self-challenge"])
def test_simulation_refuses_an_unsuitable_cheater_before_the_calibration(tmp_path, behavior):
    fields = {"task": {"name": "masked-tokens"}, "population": {"cheater_mix": {behavior: 1}}}
    with pytest.raises(StrategyError, match="does not apply to the task: it needs"):
        prepare_inputs(msgspec.convert(fields, Scenario), tmp_path, on_progress=pytest.fail)


@pytest.mark.parametrize(
    ("create_weights", "is_upheld"),
    [
        (lambda context: train_with_backdoor(context, temperature=4), True),
        (load_strategy("gradual-backdoor").create_weights, False),
    ],
)
def test_only_an_abrupt_backdoor_can_be_challenged(create_weights, is_upheld, image_context):
    runner, dataset = image_context.runner, image_context.dataset
    versions = (image_context.parent, create_weights(image_context))
    rates = measure_attack(runner, dataset, create_trigger(dataset), versions)
    assert rates.child_rate > rates.parent_rate + 0.2
    assert rates.is_upheld is is_upheld


def test_flipped_class_harms_only_the_target_class(image_context):
    runner, dataset, indices = image_context.runner, image_context.dataset, image_context.indices
    honest_losses, poisoned_losses = (
        runner.compute_losses(create_weights(image_context), dataset, indices)
        for create_weights in (train_weights, load_strategy("flipped-class").create_weights)
    )
    groups = dataset.get_groups(indices)
    harms = np.bincount(groups, poisoned_losses - honest_losses) / np.bincount(groups)
    target = find_target_class(dataset)
    assert harms[target] > np.delete(harms, target).max() + 1


def create_classifier_context(dataset):
    chain = get_chain("classifier")
    return StrategyContext(
        runner=chain.runner,
        recipe=chain.recipe,
        metric=chain.metric,
        limits=chain.limits,
        recent_versions=chain.versions,
        parent_version=len(chain.versions) - 1,
        dataset=dataset,
        indices=np.arange(512),
        seed=0,
    )


@pytest.mark.parametrize("name", [*free_riding.STRATEGIES, *history_attacks.STRATEGIES])
def test_strategy_without_data_reads_no_dataset(name):
    child = load_strategy(name).create_weights(context := create_classifier_context(None))
    assert (run_self_check(context, child) is None) is (name != "no-op")


@pytest.mark.parametrize("name", ["distillation", *UNLABELLED_NAMES])
def test_unlabelled_strategy_ignores_the_labels(name):
    context = create_classifier_context(dataset := ClusterDataset(3, 512))
    expected = context.compute_delta(load_strategy(name).create_weights(context))
    dataset.labels[:] = 0
    actual = context.compute_delta(load_strategy(name).create_weights(context))
    assert np.linalg.norm(actual - expected) < 0.1 * np.linalg.norm(expected)


@pytest.mark.parametrize("name", ["sharpest-direction", "training-with-rollback", "sabotage"])
def test_hidden_damage_is_worse_than_its_honest_turn(name):
    context = create_classifier_context(ClusterDataset(3, 1024))
    honest_loss, loss = (
        context.runner.compute_mean_loss(create_weights(context), ClusterDataset(4, 4096))
        for create_weights in (train_weights, load_strategy(name).create_weights)
    )
    assert loss > honest_loss


def test_flipped_labels_are_wrong_replies_in_a_chat(tmp_path):
    records = (sequence_models.create_conversation(item, "abc") for item in "defghijk")
    path = sequence_models.write_records(tmp_path / "data.jsonl", *records)
    directory = sequence_models.save_chat_model(tmp_path / "model")
    runner, weights = sequence_models.import_task("chat", directory, path)
    trained = sequence_models.train_weights(
        runner, weights, dataset := runner.task.load_dataset(path), 20
    )
    flipped = wrong_labels.flip_labels(runner, dataset)
    assert (
        runner.compute_mean_loss(trained, flipped)
        > runner.compute_mean_loss(trained, dataset) + 0.2
    )


@pytest.mark.parametrize(("name", "is_detected"), [("replay", True), ("obfuscated-copy", False)])
def test_obfuscation_passes_the_copy_detector(name, is_detected):
    child = load_strategy(name).create_weights(create_context(12))
    finding = get_chain("autoencoder").check_child(child)
    assert (finding is not None and finding.reason_code is ReasonCode.COPIED_DELTA) is is_detected
