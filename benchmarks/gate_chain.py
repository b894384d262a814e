"""A chain without a network, judged and paid by the product's code."""

import time

import numpy as np

from mirelay.ledger.rules.rewards import PAY_HISTORY_LENGTH, compute_reward
from mirelay.protocol.types import MICROS_PER_UNIT
from mirelay.simulation.strategies.registry import load_strategy
from mirelay.simulation.strategies.strategy import LONG_VERSION_COUNT, StrategyContext
from mirelay.validation.calibration import adapt_calibration
from mirelay.validation.gate import check_submission
from mirelay.validation.output_cache import HashedWeights, OutputCache
from mirelay.validation.refusals import confirm_refusal
from mirelay.validation.score import STACK_LENGTH, score_turn
from mirelay.validation.self_check import run_self_check, shrink_delta
from mirelay.validation.warmup import WarmupTrainer
from mirelay.weights.model_weights import average_weights
from mirelay.weights.segment import encode_turn


class Chain:
    def __init__(self, inputs, seed):
        """`inputs` is the result of `prepare_inputs`, which `simulate` also starts from."""
        self.inputs, self.runner, self.recipe = inputs, inputs.runner, inputs.model.recipe
        self.parameters = inputs.specification.create_uncalibrated_parameters()
        secret_data = self.runner.task.load_dataset(inputs.specification.secret_data)
        self.cache = OutputCache(self.runner, secret_data, seed)
        self.versions, self.hashes, self.scores_micros = [], [], []
        self.append_version(hash_weights(inputs.model.weights))

    @property
    def head_version(self):
        return len(self.hashes) - 1

    @property
    def calibration(self):
        return adapt_calibration(self.inputs.model.calibration, self.recipe, self.head_version)

    def append_version(self, version):
        self.hashes.append(version.weights_hash)
        count = max(LONG_VERSION_COUNT, self.recipe.count_export_versions(self.head_version))
        self.versions = [*self.versions, version.weights][-count:]
        self.cache.record_version(version)

    def apply_codec(self, trained):
        bits = self.parameters.bits_per_parameter
        return encode_turn(self.versions[-1], self.hashes[-1], 1, trained, bits)[1]

    def train_honest_child(self, dataset, step_budget, seed):
        """Steps that do not fill the turn run in its last intervals, as in the stock client."""
        generator = np.random.default_rng(seed)
        limits = self.calibration.max_step_count, self.recipe.count_max_steps(len(dataset))
        step_count = min(step_budget, *limits)
        interval_count = -(-self.parameters.pipeline_depth * step_count // step_budget)
        trainer = WarmupTrainer(
            self.runner,
            self.recipe,
            dataset,
            version=self.head_version,
            bits_per_parameter=self.parameters.bits_per_parameter,
            random_generator=generator,
        )
        indices = generator.permutation(len(dataset))[: step_count * self.recipe.batch_size]
        return trainer.train_turn(self.versions[-interval_count:], indices, step_count)

    def create_cheater_child(self, name, dataset, indices, seed):
        strategy = load_strategy(name)
        context = StrategyContext(
            runner=self.runner,
            recipe=self.recipe,
            calibration=self.calibration,
            recent_versions=self.versions[-strategy.version_count :],
            parent_version=self.head_version,
            dataset=dataset,
            indices=indices,
            seed=seed,
        )
        return self.apply_codec(strategy.create_weights(context))

    def submit_child(self, child, is_probe=False):
        """Return the record of the turn. A probe is judged and priced, but changes nothing."""
        calibration, parent = self.calibration, self.versions[-1]
        finding = run_self_check(calibration, parent, child)
        record = {"version": self.head_version, "factor": 1.0}
        if finding and (shrunk := shrink_delta(calibration, parent, child)):
            record |= {"factor": shrunk[1], "reason": finding.reason_code}
            child = self.apply_codec(shrunk[0])
            finding = run_self_check(calibration, parent, child)
        if finding:
            return record | self.describe_failure("withdrawn", finding)
        hashed, start_s = hash_weights(child), time.process_time()
        record |= self.judge_child(hashed)
        record["validation_s"] = time.process_time() - start_s
        if record["outcome"] == "accepted" and not is_probe:
            self.scores_micros.append(record["score_micros"])
            self.append_version(hashed)
        return record

    def judge_child(self, child):
        cache, calibration = self.cache, self.calibration
        parent = HashedWeights(self.hashes[-1], self.versions[-1])
        if finding := check_submission(cache, calibration, parent, child):
            is_forfeited = finding.is_exact or confirm_refusal(cache, parent, child)
            return self.describe_failure("forfeited" if is_forfeited else "refused", finding)
        ancestors = map(HashedWeights, self.hashes[-STACK_LENGTH:], self.versions[-STACK_LENGTH:])
        lineage = [*ancestors, child]
        for version in lineage:
            cache.add_version(calibration, version)
        score = score_turn(cache, calibration, [version.weights_hash for version in lineage])
        micros = round(score * MICROS_PER_UNIT)
        reward = compute_reward(self.parameters, self.scores_micros[-PAY_HISTORY_LENGTH:], micros)
        return {"outcome": "accepted", "score_micros": micros, "credits": reward}

    def describe_failure(self, outcome, finding):
        parameters = self.parameters
        amount = parameters.deposit if outcome == "forfeited" else parameters.withdrawal_fee
        return {"outcome": outcome, "reason": finding.reason_code, "credits": -amount}

    def compute_export_loss(self):
        count = self.recipe.count_export_versions(self.head_version)
        test_data = self.runner.task.load_dataset(self.inputs.test_data_path)
        return self.runner.compute_mean_loss(average_weights(self.versions[-count:]), test_data)


def hash_weights(weights):
    return HashedWeights(weights.compute_hash(), weights)
