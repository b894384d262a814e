"""A chain of versions without a network, judged and paid by the network's own rules."""

import dataclasses
import math
import time
from collections import deque
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from mirelay.ledger.rules.pay_formula import (
    PAY_HISTORY_LENGTH,
    count_history_versions,
    derive_pay_scale,
    has_measurable_gain,
)
from mirelay.operator.genesis.model import InitialModel
from mirelay.protocol.network import Parameters
from mirelay.protocol.pay import Cohort, Grade
from mirelay.protocol.steering import Steering
from mirelay.tasks.metric.blob import decode_metric, encode_metric
from mirelay.tasks.metric.metric import Metric, create_euclidean_metric
from mirelay.tasks.task import Dataset, Indices
from mirelay.tasks.training.recipe import RecipeSettings
from mirelay.tasks.training.recipe_training import train_recipe_turn
from mirelay.tasks.training.runner import ModelRunner
from mirelay.validation.delta_history import DeltaHistory
from mirelay.validation.findings import Finding, ReasonCode
from mirelay.validation.gate import draw_sample, judge_child
from mirelay.validation.public_checks import (
    Delta,
    check_public_limits,
    clip_buffers,
    compute_clip_factor,
    interpolate_weights,
    measure_delta,
)
from mirelay.validation.public_limits import (
    GateLimits,
    adapt_limits,
    decode_limits,
)
from mirelay.validation.recent_copies import COPY_VERSION_COUNT, CopyDetector
from mirelay.validation.scoring import TurnScorer
from mirelay.validation.secret_gradient import (
    compute_gradient_interval,
    compute_secret_gradient,
)
from mirelay.validation.steering import measure_steering
from mirelay.validation.turn_settings import scale_learning_rate
from mirelay.weights.average import RunningAverage
from mirelay.weights.model_weights import FloatArray, Weights
from mirelay.weights.segment import SegmentError, encode_turn

_FAILURES_PER_REFRESH = 3


class TurnResult(NamedTuple):
    outcome: str  # "accepted", "refused", or "withdrawn" after a failed self-check.
    reason: str | None = None
    credits: int = 0
    grade: Grade | None = None
    is_suspended: bool = False  # Whether a network would have stopped assigning turns.
    norm_ratio: float = 0.0  # To the reference norm.
    scale: float = 1.0  # The gate's.
    validation_s: float = 0.0  # CPU time.


class _Terms(NamedTuple):
    steering: Steering
    metric: Metric
    limits: GateLimits


class OfflineChain:
    """`recipe`, `metric` and `limits` are those of the head's children."""

    def __init__(
        self,
        runner: ModelRunner,
        model: InitialModel,
        parameters: Parameters,
        secret_data: Dataset,
        *,
        seed: int,
        kept_version_count: int = 1,
        version: int = 0,
    ) -> None:
        """`version` is the number of `model.weights`."""
        self.runner, self.model, self.parameters = runner, model, parameters
        self.versions, self.head_version = [model.weights], version
        self._kept_count = max(kept_version_count, parameters.pipeline_depth)
        self._average = RunningAverage(model.weights.copy())
        self._secret_data, self._generator = secret_data, np.random.default_rng(seed)
        self._probe_generator, self._gate_generator = self._generator.spawn(2)
        self._copy_detector = CopyDetector(len(model.weights.parameters), self._gate_generator)
        self._samples = deque[FloatArray](maxlen=COPY_VERSION_COUNT)
        self._samples.append(self._copy_detector.sample_weights(model.weights))
        self._history = DeltaHistory(len(model.weights.parameters), seed)
        self._grades, self.cohort = deque[Grade](maxlen=PAY_HISTORY_LENGTH), Cohort()
        self._scorer: TurnScorer | None = None
        self._refusal_count = self._failure_count = 0  # Of the head's children.
        blob, manifest = model.metric_blob, model.weights.manifest
        metric = decode_metric(blob, manifest) if blob else create_euclidean_metric(manifest)
        steering = Steering(version=version)
        limits = replace(model.limits, bits_per_parameter=parameters.bits_per_parameter)
        self._terms = deque([_Terms(steering, metric, limits)])  # The first is in force.
        self._refresh_gradient()

    @property
    def recipe(self) -> RecipeSettings:
        return scale_learning_rate(self.model.recipe, self._terms[0].steering.rate_factor)

    @property
    def metric(self) -> Metric:
        return self._terms[0].metric

    @property
    def limits(self) -> GateLimits:
        return adapt_limits(self._terms[0].limits, self.recipe, self.head_version)

    @property
    def export(self) -> Weights:
        """The running average of all versions. Each new version updates it in place."""
        return self._average.weights

    def train_child(
        self, dataset: Dataset, indices: Indices, step_budget: int, seed: int
    ) -> Weights:
        """A turn with fewer steps ends sooner, so it is rebased on fewer versions."""
        recipe = self.recipe
        step_count = min(
            step_budget, self.limits.max_step_count, recipe.count_max_steps(len(indices))
        )
        interval_count = math.ceil(self.parameters.pipeline_depth * step_count / step_budget)
        return train_recipe_turn(
            self.runner,
            recipe,
            self.versions[-interval_count:],
            self.head_version,
            dataset,
            np.random.default_rng(seed).permutation(indices)[: step_count * recipe.batch_size],
            metric=self.metric,
            seed=seed,
            step_count=step_count,
        )

    def submit_child(self, trained: Weights, is_probe: bool = False) -> TurnResult:
        """A probe is judged and priced, but has no effect on the chain."""
        result = self._judge_turn(trained, is_probe)
        if result.reason and not is_probe:
            self._refusal_count += result.outcome == "refused"
            self._failure_count += 1
            if self._failure_count % _FAILURES_PER_REFRESH == 0:
                self._terms = deque([self._measure_terms(self._terms[-1], has_failed_turns=True)])
        return result

    def append_version(self, child: Weights) -> None:
        """Make `child` the head, without a check."""
        delta = child.parameters - self.versions[-1].parameters
        self.versions = [*self.versions, child][-self._kept_count :]
        self.head_version += 1
        self._refusal_count = self._failure_count = 0
        self._average.add_weights(child)
        self._samples.append(self._copy_detector.sample_weights(child))
        self._history.add_version(self.head_version)
        self._history.add_sketch(self.head_version, self._history.create_sketch(self.metric, delta))

    def _judge_turn(self, trained: Weights, is_probe: bool) -> TurnResult:
        parent, limits = self.versions[-1], self.limits
        try:
            child, delta = self._encode_child(trained)
        except SegmentError:
            return TurnResult("withdrawn", ReasonCode.NON_FINITE)
        result = TurnResult("accepted", norm_ratio=delta.norm / limits.reference_norm)
        if finding := check_public_limits(limits, parent, child, delta.norm):
            return result._replace(outcome="withdrawn", reason=finding.reason_code)
        start_s = time.process_time()
        generator = self._probe_generator if is_probe else self._gate_generator
        verdict = judge_child(
            limits,
            draw_sample(self.runner, self._secret_data, limits, parent, generator),
            child,
            delta,
            self.gradient,
            is_copy=self._copy_detector.is_copy(self._samples, child, limits.min_copy_cosines[0]),
            refusal_count=self._refusal_count,
        )
        if isinstance(verdict, Finding):
            result = result._replace(outcome="refused", reason=verdict.reason_code)
        else:
            result = result._replace(scale=verdict.scale_percent / 100)
            result = self._accept_child(verdict.version, result, is_probe)
        return result._replace(validation_s=time.process_time() - start_s)

    def _encode_child(self, trained: Weights) -> tuple[Weights, Delta]:
        """Apply the codec and the stock client's clip."""
        parent, limits, bits = self.versions[-1], self.limits, self.parameters.bits_per_parameter
        child = encode_turn(parent, "0" * 64, 1, clip_buffers(limits, parent, trained), bits)[1]
        delta = measure_delta(self.metric, parent, child)
        if (factor := compute_clip_factor(limits, delta.norm)) < 1:
            parameters = interpolate_weights(parent, child, factor).parameters
            child = dataclasses.replace(child, parameters=parameters)
            delta = Delta(parameters - parent.parameters, factor * delta.norm)
        return child, delta

    def _accept_child(self, child: Weights, result: TurnResult, is_probe: bool) -> TurnResult:
        version, norm = self.head_version, self.limits.reference_norm
        if not (self._scorer and self._scorer.is_current(self.gradient, self.metric)):
            generator = np.random.default_rng(self._gradient_version)
            arguments = self.gradient, self.metric, norm, generator
            self._scorer = TurnScorer(self.runner, self._secret_data, *arguments)
        delta = child.parameters - self.versions[-1].parameters
        grade = self._scorer.measure_turn(self._history, version, delta, norm).compute_grade()
        recent = [*self._grades][: count_history_versions(version)]
        scale = derive_pay_scale([grade, *recent], self.cohort, version)
        result = result._replace(
            credits=scale.compute_reward(self.parameters.max_reward, grade),
            grade=grade,
            is_suspended=not has_measurable_gain(self.cohort),
        )
        if not is_probe:
            self.append_version(child)
            self._grades.appendleft(grade)
            self.cohort = scale.update_cohort(self.cohort, grade)
            self._run_periodic_jobs()
        return result

    def _run_periodic_jobs(self) -> None:
        terms, version = self._terms, self.head_version
        if version >= self._gradient_version + compute_gradient_interval(self._gradient_version):
            self._refresh_gradient()
        if version >= terms[-1].steering.next_version:
            terms.append(self._measure_terms(terms[-1]))
        # The members of the pipeline keep the terms of their assignment.
        if len(terms) > 1 and version >= terms[1].steering.version + self.parameters.pipeline_depth:
            terms.popleft()

    def _refresh_gradient(self) -> None:
        self._gradient_version = self.head_version
        self.gradient = compute_secret_gradient(
            self.runner, self.export.copy(), self._secret_data, self._generator, self.head_version
        )

    def _measure_terms(self, previous: _Terms, has_failed_turns: bool = False) -> _Terms:
        steering, metric = measure_steering(
            self.runner,
            self._secret_data,
            self.model.recipe,
            previous.limits,
            previous.steering,
            previous.metric,
            self.versions[-1],
            self.head_version,
            self._generator,
            has_metric=True,
            has_failed_turns=has_failed_turns,
        )
        return _Terms(
            steering,
            decode_metric(encode_metric(metric), metric.manifest) if metric else previous.metric,
            decode_limits(steering.limits_json) if steering.limits_json else previous.limits,
        )
