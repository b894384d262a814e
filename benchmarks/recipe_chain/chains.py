"""Lineages without a gate, with today's gate, and with the new one."""

import collections
import dataclasses
import math

import msgspec
import numpy as np

from benchmarks.gate_chain import Chain
from benchmarks.recipe_chain.library.copy_history import CopyHistory
from benchmarks.recipe_chain.library.gate import (
    GateSettings,
    SecretGate,
    compute_score,
    find_refusal,
)
from benchmarks.recipe_chain.library.public_checks import (
    check_public_limits,
    check_tensors,
    find_label_warning,
    measure_delta,
)
from benchmarks.recipe_chain.training import train_turn
from mirelay.ledger.rules.rewards import PAY_HISTORY_LENGTH, compute_reward
from mirelay.operator.initial_model import InitialModel
from mirelay.operator.offline_chain import OfflineChain
from mirelay.operator.specification import derive_durations
from mirelay.protocol.network import Parameters
from mirelay.protocol.types import to_micros
from mirelay.simulation.strategies.strategy import LONG_VERSION_COUNT
from mirelay.validation.calibration import Calibration, HarmLimits, Interval
from mirelay.validation.weight_checks import compute_delta_norm
from mirelay.weights.model_weights import average_weights
from mirelay.weights.segment import encode_turn

REFRESH_VERSION_COUNT, ANCHOR_VERSION_COUNT, PUBLIC_DELTA_COUNT = 16, 8, 4
CAP_MARGIN = 0.97  # The codec changes a delta's norm slightly.


def create_parameters(job):
    return Parameters(
        **derive_durations(60_000, job.depth),
        max_upload_bytes=1,
        pipeline_depth=job.depth,
        centibits_per_parameter=round(100 * job.bits_per_parameter),
    )


def scale_child(parent, child, factor):
    delta = np.float32(factor) * (child.parameters - parent.parameters)
    return dataclasses.replace(child, parameters=parent.parameters + delta)


class UngatedChain:
    def __init__(self, experiment, runner, recipe):
        self.experiment, self.runner, self.recipe = experiment, runner, recipe
        self.versions, self.head_version = [experiment.initial_weights], 0

    @property
    def calibration(self):
        """The product's cheaters read today's limits. These let a delta have 3 typical norms."""
        pairs = list(zip(self.versions, self.versions[1:], strict=False))[-ANCHOR_VERSION_COUNT:]
        norm, harm_limits = (
            float(np.median([compute_delta_norm(*pair) for pair in pairs])),
            HarmLimits(1, 10),
        )
        return Calibration(
            step_count=1000,
            max_step_count=1000,
            typical_norm=norm,
            norm_range=Interval(norm / 100, 3 * norm),
            max_tensor_norms=collections.defaultdict(lambda: 3 * norm),
            scale_change_ranges=collections.defaultdict(lambda: Interval(-math.inf, math.inf)),
            max_buffer_changes={},
            max_cosine=0.5,
            refusal_limits=harm_limits,
            forfeit_limits=harm_limits,
            curvature_per_norm=0,
            reference_score=1,
            gate_example_count=1,
            score_example_count=1,
        )

    def apply_codec(self, trained):
        bits = self.experiment.job.bits_per_parameter
        return encode_turn(self.versions[-1], "0" * 64, 1, trained, bits)[1]

    def append_version(self, child):
        self.versions = [*self.versions, child][-LONG_VERSION_COUNT:]
        self.head_version += 1

    def submit_turn(self, trained, is_probe=False, norm_ratio=None):
        if not is_probe:
            self.append_version(self.apply_codec(trained))
        return {"outcome": "accepted", "credits": 0}


class OldGateChain(Chain):
    def __init__(self, experiment, runner, recipe):
        job, calibration = experiment.job, experiment.calibrate_old_gate(runner, recipe)
        parameters = create_parameters(job)
        model = InitialModel(experiment.initial_weights, recipe, calibration, "")
        options = {"seed": job.seed, "kept_version_count": LONG_VERSION_COUNT}
        OfflineChain.__init__(self, runner, model, parameters, experiment.secret_data, **options)

    def submit_turn(self, trained, is_probe=False, norm_ratio=None):
        if norm_ratio:
            parent, norm = self.versions[-1], norm_ratio * self.calibration.typical_norm
            trained = scale_child(parent, trained, norm / compute_delta_norm(parent, trained))
        return self.submit_child(self.apply_codec(trained), is_probe)


class NewGateChain(UngatedChain):
    def __init__(self, experiment, runner, recipe):
        super().__init__(experiment, runner, recipe)
        self._settings = msgspec.convert(experiment.job.gate_settings, GateSettings)
        self._generator = np.random.default_rng(experiment.job.seed)
        tensors = experiment.initial_weights.get_tensors()
        self._history = CopyHistory(
            sum(tensors[name].size for name in runner.metric), self._generator
        )
        self._recent_directions = collections.deque(maxlen=PUBLIC_DELTA_COUNT)
        self._scores_micros = collections.deque(maxlen=PAY_HISTORY_LENGTH)
        self._metric = None

    def refresh_gate(self):
        runner, version, secret_data = self.runner, self.head_version, self.experiment.secret_data
        if runner.metric is not self._metric:
            self._recent_directions.clear()
        elif version < self._gate_version + REFRESH_VERSION_COUNT:
            return
        self._metric, self._gate_version, self._gate_rate = runner.metric, version, runner.rate
        self._gate = SecretGate(
            runner,
            secret_data,
            runner.metric,
            self._settings,
            head=self.versions[-1],
            anchor=average_weights(self.versions[-ANCHOR_VERSION_COUNT:]),
            train_child=lambda indices: self.apply_codec(
                train_turn(runner, self.recipe, self.versions[-1:], version, secret_data, indices)
            ),
            random_generator=self._generator,
        )

    def submit_turn(self, trained, is_probe=False, norm_ratio=None):
        parent, rate_ratio = self.versions[-1], self.runner.rate / self._gate_rate
        limits = self._gate.get_public_limits(rate_ratio)
        child, delta, factor = self._fit_to_cap(trained, limits.max_norm, norm_ratio)
        record = {"credits": 0, "factor": factor, "confidence": delta.confidence}
        record["has_label_warning"] = find_label_warning(limits, delta) is not None
        if violation := check_tensors(self._metric, parent, child) or check_public_limits(
            limits, delta, self._recent_directions
        ):
            return record | {"outcome": "withdrawn", "reason": violation.reason_code}
        similarity = self._history.measure_similarity(delta.direction)
        measurement = self._gate.measure_child(parent, child, delta.norm, similarity, rate_ratio)
        record |= measurement._asdict()
        if reason := find_refusal(self._settings, measurement):
            return record | {"outcome": "refused", "reason": reason}
        score_micros = to_micros(compute_score(measurement))
        reward = compute_reward(
            create_parameters(self.experiment.job), self._scores_micros, score_micros
        )
        if not is_probe:
            self.append_version(child)
            self._history.add_direction(delta.direction, measurement.calibrated_slope)
            self._scores_micros.append(score_micros)
            self._recent_directions.append(delta.direction)
        return record | {"outcome": "accepted", "credits": reward}

    def _fit_to_cap(self, trained, max_norm, norm_ratio):
        """Act as an informed client: leave untrained tensors alone, and shrink a large delta."""
        parent, factor = self.versions[-1], 1.0
        for name, span in parent.manifest.parameter_slices.items():
            if name not in self._metric:
                trained.parameters[span] = parent.parameters[span]
        delta = measure_delta(self._metric, parent, child := self.apply_codec(trained))
        if norm_ratio:
            max_norm *= min(norm_ratio / self._settings.max_norm_ratio, 1)
        while delta.norm > max_norm or (norm_ratio and delta.norm and factor == 1):
            factor *= CAP_MARGIN * max_norm / delta.norm
            child = self.apply_codec(scale_child(parent, trained, factor))
            delta = measure_delta(self._metric, parent, child)
        return child, delta, factor
