"""The share and the check of an inverse, on a loss that is the squared distance to zero."""

from types import SimpleNamespace
from unittest.mock import AsyncMock

import numpy as np
import pytest

from mirelay.client.lineage_average import LineageAverage
from mirelay.protocol.api import NO_TURN_ID, UndoTerms
from mirelay.protocol.records import Version
from mirelay.validation.undo import create_inverse, subtract_delta
from mirelay.validator import undo
from mirelay.weights.manifest import Manifest, TensorRole, TensorSpec
from mirelay.weights.model_weights import Weights
from mirelay.weights.segment import create_child

DELTA = np.random.default_rng(0).standard_normal((128, 128), np.float32)
MANIFEST = Manifest(
    (
        TensorSpec("buffer", (1,), "float32", TensorRole.BUFFER),
        TensorSpec("weight", DELTA.shape, "float32", TensorRole.PARAMETER),
    )
)
RUNNER = SimpleNamespace(
    compute_losses=lambda weights, _, indices: np.full(len(indices), np.mean(weights.parameters**2))
)


def create_weights(offset, delta_share, buffer=0):
    tensors = {"weight": offset + delta_share * DELTA, "buffer": np.float32([buffer])}
    return Weights.from_tensors(MANIFEST, tensors)


def undo_delta(head, min_percent, max_percent=100, can_restore=True, runner=RUNNER):
    terms = UndoTerms(Version(9, 8, head.compute_hash()), min_percent, max_percent, can_restore)
    parent, child = create_weights(1, 0), create_weights(1, 1)
    return create_inverse(runner, range(1024), terms, head, parent, child, np.random.default_rng(0))


@pytest.mark.parametrize(
    ("remaining_share", "min_percent", "max_percent", "expected_percent"),
    [(1, 0, 100, 100), (0.5, 0, 100, 50), (0, 0, 100, 0), (0.5, 100, 100, 100), (1, 0, 40, 40)],
)
def test_share_has_the_lowest_loss_within_its_limits(
    remaining_share, min_percent, max_percent, expected_percent
):
    head = create_weights(0.5, remaining_share)
    inverse = undo_delta(head, min_percent, max_percent)
    assert inverse.percent == expected_percent
    child = create_child(
        head, inverse.segments, parent_hash=head.compute_hash(), turn_id=NO_TURN_ID
    )
    assert child.compute_hash() == inverse.weights.compute_hash()
    expected = create_weights(0.5, remaining_share - expected_percent / 100)
    assert np.linalg.norm(child.parameters - expected.parameters) < 0.02 * np.linalg.norm(DELTA)


@pytest.mark.parametrize(("offset", "is_kept"), [(1.01, True), (1.1, False)])
def test_inverse_fails_only_if_the_parent_is_clearly_better(offset, is_kept):
    assert (undo_delta(create_weights(offset, 1), 100) is not None) == is_kept


def test_parent_is_not_restored_if_the_head_is_as_good():
    head = create_weights(0.5, 0)  # Its loss is 0.25, the parent's 1, and the inverse's 1.25.
    assert undo_delta(head, 100).percent == 100


def test_parent_is_not_restored_if_an_older_turn_would_be_subtracted_from_it():
    assert undo_delta(create_weights(1.1, 1), 100, can_restore=False) is not None


@pytest.mark.parametrize("is_parent_finite", [False, True])
def test_few_non_finite_losses_change_neither_the_share_nor_the_verdict(is_parent_finite):
    def compute_losses(weights, dataset, indices):
        losses = RUNNER.compute_losses(weights, dataset, indices)
        if not (is_parent_finite and np.all(weights.parameters == 1)):
            losses[indices % 128 == 0] = np.nan
        return losses

    runner = SimpleNamespace(compute_losses=compute_losses)
    assert undo_delta(create_weights(0.5, 0.5), 0, runner=runner).percent == 50


def test_share_without_any_finite_loss_is_not_selected():
    head = create_weights(0.5, 1)

    def compute_losses(weights, _, indices):
        return np.full(len(indices), 1 if weights.parameters.std() > 0.9 else np.nan)

    assert undo_delta(head, 0, runner=SimpleNamespace(compute_losses=compute_losses)).percent == 0


@pytest.mark.parametrize(("head_buffer", "expected"), [(2, 1), (3, 3)])
def test_buffer_returns_only_if_no_later_turn_has_replaced_it(head_buffer, expected):
    versions = [create_weights(0, 0, buffer) for buffer in (head_buffer, 1, 2)]
    assert subtract_delta(*versions, 1).buffers["buffer"] == expected


@pytest.mark.parametrize(
    ("history", "undone_version", "expected"),
    [
        ("turn turn undo-1", 2, 0),
        ("turn turn turn undo-1 turn undo-3", 5, 2),
        ("turn turn restore-1 turn undo-1", 4, 0),
        ("turn turn undo-1 restore-2", 2, 1),
    ],
)
async def test_buffer_returns_to_the_newest_kept_turn(
    monkeypatch, history, undone_version, expected
):
    """F2149: each turn sets the buffer to its version."""
    weights, records = [create_weights(0, 0, 0)], [Version(0, None, "0" * 64)]
    for version, step in enumerate(history.split(), 1):
        kind, _, other = step.partition("-")
        fields = {"undo": "inverted_version", "restore": "restored_version"}
        options = {fields[kind]: int(other)} if other else {}
        weights.append(create_weights(0, 0, version))
        if other:
            weights[-1] = weights[int(other) if kind == "restore" else -2]
        records.append(Version(version, version - 1, weights[-1].compute_hash(), **options))
    client, reader, worker = AsyncMock(), AsyncMock(), AsyncMock(secret_data=range(1024))
    client.get_versions.side_effect = lambda start, count: records[start : start + count]
    reader.get_weights.side_effect = lambda index, _: SimpleNamespace(weights=weights[index])
    worker.run_function.side_effect = lambda function, *arguments: function(*arguments)
    worker.create_generator = lambda *_: np.random.default_rng(0)
    monkeypatch.setattr(undo, "run_without_raising_examples", lambda *items: items[-1](items[1]))
    monkeypatch.setattr(undo, "compute_subject_hash", lambda *_: "")
    monkeypatch.setattr(undo, "upload_segment", AsyncMock())
    turn, terms = (
        SimpleNamespace(turn_id=2, parent_version=undone_version - 1),
        UndoTerms(records[-1], 100, 100, False),
    )
    runner = undo.UndoRunner(client, None, worker, reader, lambda: reader)
    for _ in range(2):  # The second job repeats the decision.
        report = await runner.run_job(SimpleNamespace(turn=turn, undo=terms))
        assert report.weights_hash == weights[expected].compute_hash()
        monkeypatch.setattr(undo, "create_inverse", None)


def test_average_lacks_the_parameters_and_the_buffer_of_an_undone_turn():
    average = LineageAverage(create_weights(0, 0, 1))
    average.add_version(
        Version(1, 0, ""), create_weights(0, 0, 1), child := create_weights(0, 1, 9)
    )
    average.add_version(Version(2, 1, "", inverted_version=1), child, create_weights(0, 0, 1))
    assert average.weights.buffers["buffer"] == 1
    assert not average.weights.parameters.any()


def test_average_has_no_negative_variance_after_several_undos():
    """F2237: versions 2, 3 and 1 are undone in that order."""
    spec = TensorSpec("buffer", (1,), "float32", TensorRole.BUFFER, is_non_negative=True)
    manifest = Manifest((spec, MANIFEST.tensors[1]))
    history = [(None, 1), (None, 100), (None, 1), (None, 100), (2, 100), (3, 100), (1, 1)]
    versions = [
        Weights.from_tensors(manifest, {"weight": DELTA, "buffer": np.float32([variance])})
        for _, variance in history
    ]
    average = LineageAverage(versions[0].copy())
    for version, (inverted_version, _) in enumerate(history[1:], 1):
        record = Version(version, None, "", inverted_version=inverted_version)
        average.add_version(record, *versions[version - 1 : version + 1])
    assert average.weights.buffers["buffer"] == 1
