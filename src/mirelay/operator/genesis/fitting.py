"""Computes version 0, the recipe, the metric and the gate's limits (journal/init-phases.md)."""

from collections.abc import Callable
from functools import partial

import numpy as np
from msgspec.structs import replace

from mirelay.operator.configuration.minimum_turn import fit_default_timeout
from mirelay.operator.configuration.specification import NetworkSpecification
from mirelay.operator.genesis.estimates import TrainingSummary
from mirelay.operator.genesis.handoff_budget import derive_handoff_budget
from mirelay.operator.genesis.inputs import TrainingInputs, compute_source_hash
from mirelay.operator.genesis.metered_runner import TRAINING_COST
from mirelay.operator.genesis.model import InitialModel
from mirelay.operator.genesis.phases import PhaseRunner
from mirelay.operator.genesis.timing import TIMED_EXAMPLE_COUNT, measure_turn_steps
from mirelay.operator.genesis.training import EVALUATION_EXAMPLE_COUNT, InitialTrainer
from mirelay.protocol.network import Parameters
from mirelay.tasks.compute.backend import Backend
from mirelay.tasks.metric.blob import decode_metric, encode_metric
from mirelay.tasks.metric.measurement import METRIC_EXAMPLE_COUNT, measure_metric
from mirelay.tasks.metric.metric import Metric
from mirelay.tasks.training.bias_refit import find_head
from mirelay.tasks.training.recipe import RecipeSettings, create_recipe
from mirelay.tasks.training.recipe_fitting import fit_recipe
from mirelay.validation.public_limits import GateLimits
from mirelay.validation.rate_limit import limit_learning_rate
from mirelay.validation.rate_trials import find_learning_rate
from mirelay.validation.references import measure_limits
from mirelay.weights.model_weights import Array, FloatArray, Weights

_MAX_HEAD_EXAMPLE_COUNT = 4096  # With more, version 0 trains the other layers too.
_SHARED_KEYS = "batch_size", "label_counts", "uses_training_loss", "uses_strong_augmentation"
# Typical values, for the progress.
_SEARCH_COST, _RATE_COST, _LIMITS_COST, _TYPICAL_EPOCH_COUNT = 12_000, 2688, 1280, 3


def fit_initial_model(
    specification: NetworkSpecification, inputs: TrainingInputs, phases: PhaseRunner | None = None
) -> InitialModel:
    """It reads none of the data paths of `specification`, and selects no backend."""
    return ModelFitter(specification, inputs, phases or PhaseRunner()).fit_model()


class ModelFitter:
    """Each phase has its own random generator, so that a resumed run has the same results."""

    def __init__(
        self, specification: NetworkSpecification, inputs: TrainingInputs, phases: PhaseRunner
    ) -> None:
        self._step_ms = 0
        self._specification, self._inputs, self._run_phase = specification, inputs, phases.run_phase
        self._runner, self._secret_data = inputs.runner, inputs.secret_data

    def fit_model(self) -> InitialModel:
        step_count, minimum_turn_ms, self._step_ms = self._run_phase(
            "Timing a turn", (1 + TRAINING_COST) * TIMED_EXAMPLE_COUNT, self._time_turn
        )
        recipe, weights, training = self.fit_version_0(step_count)
        recipe, metric = self.fit_optimizer(recipe, weights)
        runner, generator = self._runner, self._create_generator()
        # bfloat16 can hide the reference turn's delta.
        backend = runner.evaluation_backend
        runner.evaluation_backend = Backend(backend.device)
        bits = self._derive_parameters().bits_per_parameter

        def measure_gate_limits() -> tuple[RecipeSettings, GateLimits]:
            data, is_specified = self._secret_data, "learning_rate" in self._specification.recipe
            safe = limit_learning_rate(
                runner, recipe, weights, 0, data, step_count=step_count, is_specified=is_specified
            )
            arguments = runner, safe, metric, weights, 0, data, generator
            return safe, measure_limits(*arguments, step_count=step_count, bits_per_parameter=bits)

        recipe, limits = self._run_phase(
            "Measuring the gate's limits", _LIMITS_COST, measure_gate_limits
        )
        runner.evaluation_backend = backend
        return InitialModel(
            weights,
            recipe,
            limits,
            self._secret_data.compute_fingerprint(),
            compute_source_hash(self._specification),
            training,
            minimum_turn_ms,
            encode_metric(metric),
            self._step_ms,
        )

    def fit_version_0(self, step_count: int) -> tuple[RecipeSettings, Weights, TrainingSummary]:
        runner, weights, is_pretrained, training_data, secret_data = self._inputs
        recipe = self._run_phase("Fitting the recipe", 0, self._fit_recipe)
        indices = self._create_generator().permutation(len(training_data))
        trainer = InitialTrainer(runner, recipe, training_data, secret_data)
        if is_pretrained and self._specification.initial_training_seconds == 0:
            quality = self._run_phase(
                "Evaluating version 0",
                EVALUATION_EXAMPLE_COUNT,
                partial(trainer.evaluate_weights, weights),
            )
            return recipe, weights, TrainingSummary(quality, 0, 0.0, 0.0, is_converged=True)
        # A fitted head tolerates only a rate that is measured on it (journal/version-0.md).
        fits_head = is_pretrained and recipe.is_preconditioned
        if fits_head and (head_name := find_head(runner, weights, training_data)):
            sample = indices[:_MAX_HEAD_EXAMPLE_COUNT]
            weights, summary = self._run_training_phase(
                "Fitting the output layer",
                len(sample) + 2 * EVALUATION_EXAMPLE_COUNT,
                partial(trainer.fit_head, weights, head_name, sample),
            )
            if len(sample) == len(indices):
                return recipe, weights, summary
        trainer = self.create_trainer(recipe, weights)
        turn_s = self._derive_parameters(self._step_ms).turn_duration_ms / 1000
        max_step_count = self._specification.count_initial_steps(step_count, turn_s)
        example_count = min(max_step_count * recipe.batch_size, _TYPICAL_EPOCH_COUNT * len(indices))
        return recipe, *self._run_training_phase(
            "Training version 0",
            (1 + TRAINING_COST) * example_count + EVALUATION_EXAMPLE_COUNT,
            partial(trainer.train_weights, weights, indices, max_step_count, is_pretrained),
        )

    def create_trainer(self, recipe: RecipeSettings, weights: Weights) -> InitialTrainer:
        """Muon replaces a preconditioned optimizer, which needs ten times the epochs."""
        runner, _, is_pretrained, training_data, secret_data = self._inputs
        if recipe.is_preconditioned:
            settings = {"optimizer": "muon"} | {key: getattr(recipe, key) for key in _SHARED_KEYS}
            recipe = self._run_phase(
                "Finding the learning rate for version 0",
                _SEARCH_COST,
                lambda: fit_recipe(
                    runner,
                    training_data,
                    settings,
                    seed=self._specification.seed,
                    pretrained_weights=weights if is_pretrained else None,
                ),
            )
        return InitialTrainer(runner, recipe, training_data, secret_data)

    def fit_optimizer(
        self, recipe: RecipeSettings, weights: Weights
    ) -> tuple[RecipeSettings, Metric]:
        """Measure the metric and, unless the operator has set it, a preconditioned rate."""
        runner, dataset, generator = self._runner, self._secret_data, self._create_generator()
        indices = generator.permutation(len(dataset))[:METRIC_EXAMPLE_COUNT]
        blob = self._run_phase(
            "Measuring the metric at version 0",
            len(indices),
            lambda: encode_metric(measure_metric(runner, weights, dataset, indices, recipe.metric)),
        )
        metric = decode_metric(blob, weights.manifest)
        if not recipe.is_preconditioned or "learning_rate" in self._specification.recipe:
            return recipe, metric
        rate = self._run_phase(
            "Finding the learning rate for turns",
            _RATE_COST,
            lambda: find_learning_rate(runner, recipe, metric, weights, dataset, generator),
        )
        return replace(recipe, learning_rate=rate), metric

    def _run_training_phase(
        self, label: str, cost: float, train: Callable[[], tuple[Weights, TrainingSummary]]
    ) -> tuple[Weights, TrainingSummary]:
        """The saved result omits the frozen tensors."""

        def compute_result() -> tuple[FloatArray, dict[str, Array], TrainingSummary]:
            weights, summary = train()
            return weights.parameters, weights.buffers, summary

        parameters, buffers, summary = self._run_phase(label, cost, compute_result)
        initial = self._inputs.weights
        return Weights(initial.manifest, parameters, buffers, initial.frozen), summary

    def _derive_parameters(self, step_ms: int = 0) -> Parameters:
        manifest = self._inputs.weights.manifest
        return derive_handoff_budget(self._specification, manifest, step_ms).parameters

    def _time_turn(self) -> tuple[int, int, int]:
        """Return the steps of a turn, `minimum_turn_ms` and `step_ms`."""
        runner, weights, is_pretrained, training_data, _ = self._inputs
        specification, parameters = self._specification, self._derive_parameters()
        recipe = create_recipe(runner.task, specification.recipe, is_pretrained=is_pretrained)
        turn_seconds = parameters.turn_duration_ms / 1000
        steps = measure_turn_steps(runner, recipe, weights, training_data, turn_seconds)
        parameters = self._derive_parameters(step_ms := round(1000 * steps.step_seconds))
        fit_default_timeout(specification, parameters, steps.minimum_turn_ms)  # It can raise.
        step_count = specification.step_count or steps.count_steps(
            parameters.turn_duration_ms / 1000
        )
        return max(step_count, steps.required_step_count), steps.minimum_turn_ms, step_ms

    def _fit_recipe(self) -> RecipeSettings:
        return fit_recipe(
            self._runner,
            self._inputs.training_data,
            self._specification.recipe,
            seed=self._specification.seed,
            pretrained_weights=self._inputs.weights if self._inputs.is_pretrained else None,
        )

    def _create_generator(self) -> np.random.Generator:
        return np.random.default_rng(self._specification.seed)
