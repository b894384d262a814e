"""Measures the latest submission of an offline chain, without an effect on that chain."""

import inspect

import numpy as np

from mirelay.operator.rehearsals.offline_chain import OfflineChain
from mirelay.validation.findings import ReasonCode
from mirelay.validation.public_checks import ROUNDING_TOLERANCE, check_public_limits
from mirelay.validation.secret_checks import SecretChecker

_TEST_EXAMPLE_COUNT = 512
# Release 0.4.0 draws a new sample for the confirmation, and forfeits on any finding.
_HAS_HALVES = "is_confirmation" in inspect.signature(SecretChecker.find_severe_harm).parameters


class ObservedChain(OfflineChain):
    _measured_parent, _parent_loss = None, 0.0

    def _encode_child(self, child):
        child, delta, finding = super()._encode_child(child)
        self._submission = self.limits, self.versions[-1], child, delta
        return child, delta, finding

    def find_forfeit(self, is_challenged):
        """Return the reason code of the gate's rejection or of a confirmed challenge, or None.

        The challenge has no evidence and no reference turn, which could only raise its limit.
        """
        if finding := check_public_limits(*self._submission, ROUNDING_TOLERANCE):
            return finding.reason_code
        if not is_challenged:
            return None
        generator = np.random.default_rng(self.head_version)
        checker = SecretChecker(self.runner, self._secret_data, generator)
        for options in ({}, {"is_confirmation": True} if _HAS_HALVES else {}):
            finding = checker.find_severe_harm(*self._submission, **options)
            if finding is None or (_HAS_HALVES and finding.reason_code != ReasonCode.HARM):
                return None
        return finding.reason_code

    def measure_loss_rise(self, dataset):
        """Return the child's loss over the parent's, less 1."""
        _, parent, child, _ = self._submission
        indices = np.random.default_rng(0).permutation(len(dataset))[:_TEST_EXAMPLE_COUNT]
        if parent is not self._measured_parent:
            self._measured_parent = parent
            self._parent_loss = self.runner.compute_losses(parent, dataset, indices).mean()
        loss = self.runner.compute_losses(child, dataset, indices).mean()
        return float(loss / self._parent_loss - 1)
