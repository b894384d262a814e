"""Measures the latest accepted turn of an offline chain, without an effect on that chain."""

import numpy as np

from mirelay.operator.rehearsals.offline_chain import OfflineChain
from mirelay.validation.findings import ReasonCode
from mirelay.validation.gate import find_severe_harm

_TEST_EXAMPLE_COUNT = 512


class ObservedChain(OfflineChain):
    _measured_parent, _parent_loss = None, 0.0

    def _accept_child(self, child, *arguments):
        self._accepted = self.limits, self.versions[-1], child
        return super()._accept_child(child, *arguments)

    def find_forfeit(self, is_challenged):
        """Return the reason code of a confirmed challenge without evidence, or None.

        The gate rejects no turn that passes the self-check, because it has the same limits.
        """
        findings = (
            find_severe_harm(self.runner, self._secret_data, *self._accepted, is_confirmation=flag)
            for flag in (False, True)
        )
        if is_challenged and all(item and item.reason_code == ReasonCode.HARM for item in findings):
            return ReasonCode.HARM
        return None

    def measure_loss_rise(self, dataset):
        """Return the child's loss over the parent's, less 1."""
        _, parent, child = self._accepted
        indices = np.random.default_rng(0).permutation(len(dataset))[:_TEST_EXAMPLE_COUNT]
        if parent is not self._measured_parent:
            self._measured_parent = parent
            self._parent_loss = self.runner.compute_losses(parent, dataset, indices).mean()
        loss = self.runner.compute_losses(child, dataset, indices).mean()
        return float(loss / self._parent_loss - 1)
