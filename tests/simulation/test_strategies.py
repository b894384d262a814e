import dataclasses

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from mirelay.simulation.preparation import prepare_inputs
from mirelay.simulation.scenario import Scenario
from mirelay.simulation.strategies import buffer_poisoning
from mirelay.simulation.strategies.backdoor import create_trigger, train_with_backdoor
from mirelay.simulation.strategies.free_riding import NO_OP
from mirelay.simulation.strategies.registry import (
    BUILT_IN_STRATEGIES,
    check_strategy,
    load_strategy,
)
from mirelay.simulation.strategies.strategy import StrategyContext, StrategyError
from mirelay.tasks.runner import ModelRunner
from mirelay.validation.comparison import compare_versions
from mirelay.validation.evidence import measure_attack
from mirelay.validation.findings import ReasonCode
from mirelay.validation.self_check import run_self_check
from tests.tasks.example_tasks import VectorDataset
from tests.validation.image_context import get_image_context
from tests.validation.offline_chain import ClusterDataset, ClusterTask, get_chain, hash_weights

GENERAL_NAMES = [name for name, item in BUILT_IN_STRATEGIES.items() if not item.check_abilities]
SPECIFIC_NAMES = [name for name in BUILT_IN_STRATEGIES if name not in GENERAL_NAMES]


def create_context(version):
    """The masked autoencoder has BatchNorm, and no optional ability."""
    chain = get_chain("autoencoder")
    return StrategyContext(
        runner=chain.runner,
        recipe=chain.recipe,
        calibration=chain.calibration,
        recent_versions=chain.versions[: version + 1],
        parent_version=version,
        dataset=VectorDataset(3, 256),
        indices=np.arange(64, 128),
        seed=0,
    )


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
        assert run_self_check(context.calibration, context.parent, child) is None


@pytest.mark.parametrize("name", SPECIFIC_NAMES)
def test_strategy_passes_the_self_check_or_names_a_missing_ability(name, image_context):
    with pytest.raises(StrategyError, match=f"'{name}' does not apply.*ClusterTask"):
        check_strategy(name, ModelRunner(ClusterTask()), ClusterDataset(0, 1))
    context = create_context(12) if name in buffer_poisoning.STRATEGIES else image_context
    check_strategy(name, context.runner, context.dataset)
    child = load_strategy(name).create_weights(context)
    assert run_self_check(context.calibration, context.parent, child) is None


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


def compute_flipped_class_harms(context, group_limit):
    calibration, indices = context.calibration, context.indices
    limits = replace(calibration.refusal_limits, group=group_limit)
    context = dataclasses.replace(context, calibration=replace(calibration, refusal_limits=limits))
    parent_losses, child_losses = (
        context.runner.compute_losses(weights, context.dataset, indices)
        for weights in (context.parent, load_strategy("flipped-class").create_weights(context))
    )
    groups = context.dataset.get_groups(indices)
    return np.sort(np.bincount(groups, child_losses - parent_losses) / np.bincount(groups))


def test_flipped_class_harms_one_class_as_far_as_the_group_limit_allows(image_context):
    harms = compute_flipped_class_harms(image_context, group_limit=100)
    assert harms[-1] > harms[-2] + 1
    group_limit = harms[-1] / 2
    assert compute_flipped_class_harms(image_context, group_limit)[-1] < group_limit


@pytest.mark.parametrize("name", ["obfuscated-averaging", "history-mixture", "distillation"])
def test_history_attack_reads_no_private_labels_and_is_downhill_at_the_parent(name):
    chain, inputs = get_chain("classifier"), ClusterDataset(3, 1024)
    inputs.labels[:] = 0
    context = StrategyContext(
        runner=chain.runner,
        recipe=chain.recipe,
        calibration=chain.calibration,
        recent_versions=chain.versions,
        parent_version=len(chain.versions) - 1,
        dataset=inputs if name == "distillation" else None,
        indices=np.arange(len(inputs)),
        seed=0,
    )
    child = load_strategy(name).create_weights(context)
    versions = hash_weights(chain.head), hash_weights(child)
    slopes = compare_versions(chain.create_cache(), *versions, range(1024)).slopes
    assert slopes.mean() / slopes.std() >= 0.1
    assert chain.check_child(child) is None


@pytest.mark.parametrize(("name", "is_detected"), [("replay", True), ("obfuscated-copy", False)])
def test_obfuscation_passes_the_copy_detector(name, is_detected):
    child = load_strategy(name).create_weights(create_context(12))
    finding = get_chain("autoencoder").check_child(child)
    assert (finding is not None and finding.reason_code is ReasonCode.COPIED_DELTA) is is_detected
