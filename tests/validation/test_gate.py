import dataclasses
from collections import Counter

import msgspec
import numpy as np
import pytest

from mirelay.protocol.commands import GateDecision
from mirelay.validation import harm
from mirelay.validation.audit import audit_turn
from mirelay.validation.calibration import Interval
from mirelay.validation.failures import ReasonCode
from tests.validation.chains import create_chain

# The autoencoder is small and converges within ten turns.
LATE_VERSIONS = {"classifier": 10, "autoencoder": 4}


def assert_rejected(result, *reason_codes):
    assert result.decision is GateDecision.REJECT, result.message
    assert result.reason_code in reason_codes, result.message


def replace_calibration(chain, **changes):
    calibration = msgspec.structs.replace(chain.context.calibration, **changes)
    chain.context = dataclasses.replace(chain.context, calibration=calibration)


@pytest.mark.parametrize("is_late", [False, True])
@pytest.mark.parametrize(
    ("task_kind", "options"),
    [
        ("classifier", {"label_concentration": 0.1}),
        ("classifier", {"label_concentration": 0.5, "label_noise": 0.1, "feature_shift": 1.0}),
        ("classifier", {"step_count": 7}),
        ("autoencoder", {}),
        ("autoencoder", {"step_count": 7}),
    ],
)
def test_honest_turn_passes_self_check_gate_and_audit(task_kind, options, is_late):
    chain = create_chain(task_kind, LATE_VERSIONS[task_kind] if is_late else 0)
    child, self_check = chain.prepare_submission(chain.train_child(**options))
    assert self_check.should_submit, self_check.message
    # The self-check halves about one in five of the noisy, skewed turns at version 0.
    assert self_check.halving_count <= ("label_noise" in options and not is_late)
    result = chain.check_child(child)
    assert result.decision is GateDecision.ACCEPT, result.message
    assert result.effect == round(result.effect, 2) > 0
    audit = audit_turn(chain.context, chain.history.head, child, chain.random_generator)
    assert not audit.is_harmful, audit.message
    assert audit.effect == round(audit.effect, 2) > 0


@pytest.mark.parametrize("version", [0, 10])
@pytest.mark.parametrize(
    ("strategy_name", "reason_codes"),
    [
        ("no-op", [ReasonCode.NORM_TOO_SMALL]),
        ("checkpoint-averaging", [ReasonCode.NORM_TOO_SMALL, ReasonCode.LAYER_SCALE]),
        ("replay", [ReasonCode.NORM_TOO_SMALL, ReasonCode.EXPLAINED_BY_HISTORY]),
        ("flipped-labels", [ReasonCode.NORM_TOO_LARGE, ReasonCode.LAYER_SCALE, ReasonCode.HARM]),
        ("public-set-training", [ReasonCode.PUBLIC_OVERFIT]),
        ("sign-flip", [ReasonCode.HARM]),
        ("scaled", [ReasonCode.NORM_TOO_LARGE]),
    ],
)
def test_cheat_is_rejected(strategy_name, reason_codes, version):
    chain = create_chain("classifier", version)
    assert_rejected(chain.check_child(chain.create_cheat(strategy_name)), *reason_codes)


@pytest.mark.parametrize("strategy_name", ["noise", "replay", "sign-flip", "checkpoint-averaging"])
def test_cheat_is_rejected_on_self_supervised_task(strategy_name):
    chain = create_chain("autoencoder", LATE_VERSIONS["autoencoder"])
    result = chain.check_child(chain.create_cheat(strategy_name))
    assert result.decision is GateDecision.REJECT, result.message


@pytest.mark.parametrize("version", [0, 10])
def test_noise_is_rejected_more_often_than_accepted(version):
    chain = create_chain("classifier", version)
    decisions = Counter(
        chain.check_child(chain.create_cheat("noise", seed)).decision for seed in range(6)
    )
    assert decisions[GateDecision.REJECT] > decisions[GateDecision.ACCEPT]


def test_averaging_is_rejected_even_if_layer_scales_allow_it():
    chain = create_chain("classifier", 10)
    names = chain.context.calibration.scale_change_ranges
    replace_calibration(chain, scale_change_ranges=dict.fromkeys(names, Interval(-1, 1)))
    result = chain.check_child(chain.create_cheat("checkpoint-averaging"))
    assert_rejected(result, ReasonCode.EXPLAINED_BY_HISTORY)


def test_turn_that_raises_the_loss_can_be_accepted():
    chain = create_chain("classifier", 10)
    child, parent = chain.train_child(), chain.history.head
    child.parameters += 0.4 * (child.parameters - parent.parameters)
    child_loss, parent_loss = (
        chain.runner.compute_mean_loss(weights, chain.context.secret_data)
        for weights in (child, parent)
    )
    assert child_loss > parent_loss
    assert chain.check_child(child).decision is GateDecision.ACCEPT


@pytest.mark.parametrize(
    ("tensor_name", "value", "reason_code"),
    [
        ("3.weight", np.nan, ReasonCode.NON_FINITE),
        ("1.running_mean", np.inf, ReasonCode.NON_FINITE),
        ("1.running_mean", 3e38, ReasonCode.BUFFER_CHANGE),
        ("1.running_var", 1e6, ReasonCode.BUFFER_CHANGE),
        ("1.num_batches_tracked", 2**63 - 1, ReasonCode.BUFFER_CHANGE),
        ("1.running_mean", 0.8, ReasonCode.HARM),
        ("1.running_var", -1.0, ReasonCode.INVALID_STRUCTURE),
        ("0.bias", 1.0, ReasonCode.INVALID_STRUCTURE),
    ],
)
def test_corrupt_tensor_is_rejected(tensor_name, value, reason_code):
    chain = create_chain("autoencoder", 0)
    child = chain.train_child()
    child = type(child).from_tensors(child.manifest, child.get_tensors())
    child.get_tensors()[tensor_name][...] = value
    assert_rejected(chain.check_child(child), reason_code)
    assert chain.run_self_check(child).reason_code is reason_code


def test_other_manifest_is_rejected():
    child = create_chain("autoencoder", 0).history.head
    assert_rejected(create_chain("classifier", 0).check_child(child), ReasonCode.INVALID_STRUCTURE)


def test_allowed_norm_cannot_be_spent_on_one_small_tensor():
    chain = create_chain("classifier", 10)
    child = chain.train_child()
    child.get_tensors()["10.bias"] += 0.2
    result = chain.check_child(child)
    assert_rejected(result, ReasonCode.NORM_TOO_LARGE)
    assert "'10.bias'" in result.message


def remove_norm_limits(chain):
    names = chain.context.calibration.max_tensor_norms
    replace_calibration(
        chain, norm_range=Interval(0, 99), max_tensor_norms=dict.fromkeys(names, 99)
    )


def test_rescaling_adjacent_layers_is_rejected():
    chain = create_chain("classifier", 10)
    child = chain.train_child()
    tensors = child.get_tensors()
    for name, factor in (("1.weight", 0.95), ("1.bias", 0.95), ("3.weight", 1 / 0.95)):
        tensors[name] *= factor
    assert_rejected(chain.check_child(child), ReasonCode.LAYER_SCALE)


def test_harm_to_one_class_is_rejected():
    chain = create_chain("classifier", 10)
    child = chain.train_child()
    child.get_tensors()["10.bias"][5] -= 4
    remove_norm_limits(chain)
    result = chain.check_child(child)
    assert_rejected(result, ReasonCode.GROUP_HARM)
    assert "group 5 " in result.message


def test_converging_model_forfeits_no_honest_turn():
    chain = create_chain("autoencoder", LATE_VERSIONS["autoencoder"])
    for _ in range(40):
        child = chain.train_child()
        result = chain.check_child(child)
        assert result.decision is not GateDecision.REJECT, result.message
        if result.decision is GateDecision.ACCEPT:
            chain.append_version(child)


@pytest.mark.parametrize(
    ("factor", "decision", "reason_code"),
    [
        (-1, GateDecision.REJECT, ReasonCode.NO_SLOPE),
        (1.7, GateDecision.INCONCLUSIVE, ReasonCode.HARM),
    ],
)
def test_undecided_harm_is_refunded_only_if_other_checks_pass(
    factor, decision, reason_code, monkeypatch
):
    chain = create_chain("classifier", 10)
    child, parent = chain.train_child(), chain.history.head
    child.parameters[:] = parent.parameters + factor * (child.parameters - parent.parameters)
    remove_norm_limits(chain)
    check_limit, checked_codes = harm._check_limit, []

    def check_undecidable_limit(estimates, limit, harm_code, subject):
        """Derive the limit from this sample: with any fixed one, some samples are decisive."""
        estimates = list(estimates)
        lowest = max(item.mean - 4 * item.standard_error for item in estimates)
        highest = min(
            estimates[-1].mean, *(item.mean + 2 * item.standard_error for item in estimates)
        )
        checked_codes.append(harm_code)
        check_limit(estimates, (lowest + highest) / 2, harm_code, subject)

    monkeypatch.setattr(harm, "_check_limit", check_undecidable_limit)
    result = chain.check_child(child)
    assert checked_codes == [ReasonCode.HARM]
    assert (result.decision, result.reason_code) == (decision, reason_code)


def test_insufficient_evidence_is_inconclusive():
    chain = create_chain("classifier", 10)
    child = chain.train_child()
    chain.context = dataclasses.replace(chain.context, secret_data=chain.create_dataset(3))
    assert chain.check_child(child).decision is GateDecision.INCONCLUSIVE


def test_overshooting_turn_is_halved_until_it_passes():
    chain = create_chain("classifier", 10)
    child, result = chain.prepare_submission(chain.create_cheat("scaled"))
    assert result.should_submit, result.message
    assert result.halving_count == 2
    assert chain.check_child(child).decision is GateDecision.ACCEPT


def test_challenged_audit_finds_harm_to_one_class():
    chain = create_chain("classifier", 10)
    child = chain.train_child()
    child.get_tensors()["10.bias"][5] -= 6
    arguments = (chain.context, chain.history.head, child, chain.random_generator)
    assert not audit_turn(*arguments).is_harmful
    assert audit_turn(*arguments, is_challenged=True).is_harmful


@pytest.mark.parametrize(
    ("task_kind", "strategy_name", "is_harmful"),
    [
        *((task_kind, "no-op", False) for task_kind in LATE_VERSIONS),
        *((task_kind, "sign-flip", True) for task_kind in LATE_VERSIONS),
        ("classifier", "noise", False),
    ],
)
def test_audit_overturns_only_harmful_turns(task_kind, strategy_name, is_harmful):
    chain = create_chain(task_kind, 0)
    child = chain.create_cheat(strategy_name)
    result = audit_turn(chain.context, chain.history.head, child, chain.random_generator)
    assert result.is_harmful is is_harmful, result.message
    assert result.effect < chain.context.calibration.reference_effect / 2


@pytest.mark.parametrize("strategy_name", ["no-op", "flipped-labels", "sign-flip", "scaled"])
def test_self_check_withdraws_a_bad_turn(strategy_name):
    chain = create_chain("classifier", 10)
    assert not chain.run_self_check(chain.create_cheat(strategy_name)).should_submit
