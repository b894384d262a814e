"""The offsets that are added to the class biases of an export."""

import math

import numpy as np
import torch

from mirelay.tasks.training.bias_refit import fit_logit_offsets


def draw_examples(class_count, example_count):
    """Return calibrated logits, and labels."""
    generator = torch.Generator().manual_seed(0)
    logits = 3 * torch.randn(example_count, class_count, generator=generator)
    return logits, logits.softmax(dim=1).multinomial(1, generator=generator)[:, 0]


def test_calibrated_logits_do_not_follow_the_noise_of_few_examples():
    offsets = fit_logit_offsets(*draw_examples(200, 4096))
    assert offsets.square().mean().sqrt() < 0.1  # Without shrinkage, it exceeds 0.25.


def test_one_suppressed_class_is_restored():
    logits, labels = draw_examples(200, 4096)
    logits[:, 7] -= 3
    offsets = fit_logit_offsets(logits, labels)
    assert 2.4 < offsets[7] < 3.6
    assert np.delete(offsets.numpy(), 7).std() < 0.2


def test_shifts_of_all_classes_are_cancelled():
    logits, labels = draw_examples(10, 4096)
    shifts = torch.linspace(-1, 1, 10)
    assert (fit_logit_offsets(logits + shifts, labels) + shifts).std() < 0.1


def test_absent_class_and_non_finite_example_give_finite_offsets():
    logits, labels = draw_examples(10, 1024)
    logits[0, 0] = math.nan
    assert fit_logit_offsets(logits, labels.clamp(min=1)).isfinite().all()
