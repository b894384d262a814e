"""A chain of versions without a network, judged and paid by the network's own rules."""

import math
import time
from typing import NamedTuple

import numpy as np

from mirelay.ledger.rules.rewards import PAY_HISTORY_LENGTH, compute_reward
from mirelay.operator.initial_model import InitialModel
from mirelay.protocol.network import Parameters
from mirelay.protocol.types import to_micros
from mirelay.tasks.runner import ModelRunner
from mirelay.tasks.task import Dataset, Indices
from mirelay.validation.calibration import Calibration, adapt_calibration
from mirelay.validation.findings import Finding
from mirelay.validation.gate import MEAN_VERSION_COUNT, check_submission, find_export_harm
from mirelay.validation.output_cache import HashedWeights, OutputCache
from mirelay.validation.score import STACK_LENGTH, score_turn
from mirelay.validation.self_check import run_self_check, shrink_delta
from mirelay.validation.warmup import WarmupTrainer
from mirelay.weights.model_weights import Weights
from mirelay.weights.segment import encode_turn


class TurnResult(NamedTuple):
    outcome: str  # "accepted", "withdrawn", "inconclusive", "refused" or "forfeited".
    credits: int  # Negative for a forfeit.
    reason: str | None = None
    score_micros: int = 0
    factor: float = 1.0  # By which the self-check scaled the delta.
    validation_s: float = 0.0  # CPU time.
    is_near_limit: bool = False


class OfflineChain:
    def __init__(
        self,
        runner: ModelRunner,
        model: InitialModel,
        parameters: Parameters,
        secret_data: Dataset,
        *,
        seed: int,
        kept_version_count: int = 1,
        initial_version: int = 0,
    ) -> None:
        self._initial_version = initial_version  # The number of `model.weights`.
        self.runner, self.model, self.parameters = runner, model, parameters
        self.cache = OutputCache(runner, secret_data, seed)
        self._kept_version_count = max(kept_version_count, parameters.pipeline_depth)
        self.versions: list[Weights] = []
        self.hashes: list[str] = []
        self.scores_micros: list[int] = []
        self.append_version(_hash_weights(model.weights))

    @property
    def head_version(self) -> int:
        return self._initial_version + len(self.hashes) - 1

    @property
    def calibration(self) -> Calibration:
        return adapt_calibration(self.model.calibration, self.model.recipe, self.head_version)

    def append_version(self, version: HashedWeights) -> None:
        self.hashes.append(version.weights_hash)
        self.versions = [*self.versions, version.weights][-self._kept_version_count :]
        self.cache.record_version(version)
        self.cache.compute_outputs(version, range(self.calibration.gate_example_count))
        self._inconclusive_count = 0  # Of the head's children.

    def apply_codec(self, trained: Weights) -> Weights:
        bits = self.parameters.bits_per_parameter
        return encode_turn(self.versions[-1], self.hashes[-1], 1, trained, bits)[1]

    def train_child(
        self, dataset: Dataset, indices: Indices, step_budget: int, seed: int
    ) -> Weights:
        """A turn with fewer steps ends sooner, so it is rebased on fewer versions."""
        recipe, generator = self.model.recipe, np.random.default_rng(seed)
        limits = self.calibration.max_step_count, recipe.count_max_steps(len(indices))
        step_count = min(step_budget, *limits)
        interval_count = math.ceil(self.parameters.pipeline_depth * step_count / step_budget)
        trainer = WarmupTrainer(
            self.runner,
            recipe,
            dataset,
            version=self.head_version,
            bits_per_parameter=self.parameters.bits_per_parameter,
            random_generator=generator,
        )
        indices = generator.permutation(indices)[: step_count * recipe.batch_size]
        return trainer.train_turn(self.versions[-interval_count:], indices, step_count)

    def submit_child(self, child: Weights, is_probe: bool = False) -> TurnResult:
        """A probe is judged and priced, but does not become a version."""
        calibration, parent, factor = self.calibration, self.versions[-1], 1.0
        finding = run_self_check(calibration, parent, child)
        if finding and (shrunk := shrink_delta(calibration, parent, child)):
            child, factor = self.apply_codec(shrunk[0]), shrunk[1]
            finding = run_self_check(calibration, parent, child)
        if finding:
            return TurnResult("withdrawn", 0, finding.reason_code)
        hashed, start_s = _hash_weights(child), time.process_time()
        result = self.validate_child(hashed)
        result = result._replace(factor=factor, validation_s=time.process_time() - start_s)
        if result.outcome == "accepted" and not is_probe:
            self.scores_micros.append(result.score_micros)
            self.append_version(hashed)
        elif (result.outcome == "inconclusive" or result.is_near_limit) and not is_probe:
            self._inconclusive_count += 1
        return result

    def validate_child(self, child: HashedWeights) -> TurnResult:
        cache, calibration, parameters = self.cache, self.calibration, self.parameters
        versions = [*map(HashedWeights, self.hashes[-len(self.versions) :], self.versions)]
        finding = check_submission(cache, calibration, versions[-1], child)
        if finding := finding or self._find_inconclusive_harm(child):
            if finding.is_exact:
                return TurnResult("forfeited", -parameters.deposit, finding.reason_code)
            if finding.is_inconclusive:
                return TurnResult("inconclusive", 0, finding.reason_code)
            return TurnResult(
                "refused", 0, finding.reason_code, is_near_limit=finding.is_near_limit
            )
        for version in (*versions[-STACK_LENGTH:], child):
            cache.add_version(calibration, version)
        lineage_hashes = [*self.hashes[-STACK_LENGTH:], child.weights_hash]
        micros = to_micros(score_turn(cache, calibration, lineage_hashes))
        reward = compute_reward(parameters, self.scores_micros[-PAY_HISTORY_LENGTH:], micros)
        return TurnResult("accepted", reward, score_micros=micros)

    def _find_inconclusive_harm(self, child: HashedWeights) -> Finding | None:
        cache, calibration, hashes = self.cache, self.calibration, self.hashes[-MEAN_VERSION_COUNT:]
        cache.compute_outputs(child, range(calibration.gate_example_count))
        return find_export_harm(
            cache, calibration, hashes, child.weights_hash, self._inconclusive_count
        )


def _hash_weights(weights: Weights) -> HashedWeights:
    return HashedWeights(weights.compute_hash(), weights)
