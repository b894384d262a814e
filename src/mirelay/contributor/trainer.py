"""The task and the private dataset. Importing this module imports torch, and every call blocks."""

import dataclasses
import logging
import math
import time
from collections.abc import Iterator, Sequence
from pathlib import Path

import numpy as np

from mirelay.client.transfers import read_verified_blob
from mirelay.contributor.copies import find_used_copies
from mirelay.contributor.data_stamps import (
    StampedDataset,
    has_example_stamps,
    read_content_stamps,
    read_data_stamps,
)
from mirelay.contributor.examples import ExampleOrder
from mirelay.contributor.head_tracker import HeldVersion
from mirelay.contributor.pacing import TurnBudget
from mirelay.contributor.segment_split import (
    FirstSegment,
    can_split_delta,
    list_trailing_names,
    plan_segments,
)
from mirelay.contributor.spilling import trim_heap
from mirelay.contributor.submission import (
    WRONG_LABELS_WARNING,
    EncodedTurn,
    SelfCheckError,
    assemble_turn,
    create_encoded_turn,
    encode_delta,
    explain_finding,
)
from mirelay.contributor.work import (
    REQUIRED_STEP_MARGIN,
    InsufficientDataError,
    TurnTerms,
    count_required_steps,
    get_min_example_count,
)
from mirelay.protocol.network import TaskSpecification
from mirelay.tasks.compute.backend_selection import (
    list_devices,
    select_training_backend,
    verify_training_backend,
)
from mirelay.tasks.compute.heap import release_freed_memory, retain_freed_memory
from mirelay.tasks.compute.imports import freeze_imports
from mirelay.tasks.compute.threads import limit_default_threads
from mirelay.tasks.custom.pinning import load_pinned_task
from mirelay.tasks.data.example_ids import list_example_ids, resolve_aliases
from mirelay.tasks.data.selection import DataSelection
from mirelay.tasks.metric.blob import decode_metric
from mirelay.tasks.metric.metric import create_euclidean_metric
from mirelay.tasks.models.memory_guard import limit_model_memory
from mirelay.tasks.pretrained.task import PretrainedTask
from mirelay.tasks.task import Dataset, ExampleIds, Indices
from mirelay.tasks.text.formats import CURRENT_FORMAT, EARLIER_FORMATS, use_text_format
from mirelay.tasks.training.recipe import RecipeSettings
from mirelay.tasks.training.recipe_training import run_recipe_step, start_recipe_session
from mirelay.tasks.training.runner import ModelRunner
from mirelay.tasks.training.session import TrainingSession
from mirelay.validation.public_checks import (
    check_public_limits,
    clip_buffers,
    compute_buffer_changes,
    compute_clip_factor,
    has_low_confidence,
)
from mirelay.validation.public_limits import GateLimits, adapt_limits
from mirelay.validation.turn_settings import load_turn_settings
from mirelay.weights.model_weights import Weights
from mirelay.weights.segment import (
    get_minimum_segment_size,
    get_turn_byte_budget,
    rescale_segment,
)

_ROTATED_SUBMISSION_COUNT = 12  # `contribute` stops after so many refusals in a row.

_logger = logging.getLogger(__name__)


class Trainer:
    """One thread at a time may use it. Call `select_examples` before any training."""

    indices: Indices  # The unused examples, in the order of training.
    planned_indices: Indices  # Those that the newest session may read.
    data_stamps: frozenset[int]  # Of the files that `dataset` may depend on.
    recipe: RecipeSettings
    limits: GateLimits
    has_doubtful_labels = False  # According to the latest `check_result`.
    first_segment: FirstSegment | None = None  # Every later result of the session has it.
    # These exist from `start_session` to `discard_turn`.
    session: TrainingSession
    base: HeldVersion  # On which the session started or was last rebased.
    _child: Weights  # What the encoded result decodes to.

    def __init__(
        self,
        task: TaskSpecification,
        task_file: Path | None,
        data_path: Path,
        selection: DataSelection | None = None,
    ) -> None:
        limit_default_threads()
        retain_freed_memory()
        list_devices()
        with freeze_imports():  # A collection that scans torch and its libraries outlasts a slot.
            self.runner = ModelRunner(load_pinned_task(task, task_file))
        self._task = task
        self._data_path = data_path
        self.selection = selection or DataSelection()
        self._bits_per_parameter = 0.0
        self.load_dataset(self.read_data_stamps())

    def read_data_stamps(self) -> frozenset[int]:
        with self.selection.activate():
            return read_data_stamps(self._task, self._data_path)

    def load_dataset(self, data_stamps: frozenset[int]) -> None:
        """Read `data_stamps` before this call, so that no change is missed."""
        with use_text_format(CURRENT_FORMAT) as scope:
            dataset = self._read_dataset()
        self._earlier_datasets = (
            self._iterate_earlier_datasets() if scope.has_skipped_text else None
        )
        if (
            has_example_stamps(self._task)
            and isinstance(dataset, StampedDataset)
            and dataset.file_stamps is not None
        ):  # The loader's own scan may have found further files.
            data_stamps |= frozenset(np.unique(dataset.file_stamps).tolist())
        self.dataset, self.data_stamps = dataset, data_stamps
        self._random_generator = np.random.default_rng(int(dataset.compute_fingerprint(), 16))
        self._order = ExampleOrder(list_example_ids(dataset), self._random_generator)

    def ignore_lock_files(self) -> None:
        """Keep the traces of a custom loader's own lock files from causing a load in each turn.

        A file that existed only during the load leaves the same traces, so this compares the
        dataset with that of another load.
        """
        if has_example_stamps(self._task) or not self._data_path.is_dir():
            return
        if self.read_data_stamps() == self.data_stamps:
            return
        if (content_stamps := read_content_stamps(self._data_path)) <= self.data_stamps:
            fingerprint = self._read_dataset().compute_fingerprint()
            stamps = self.read_data_stamps()
            if (fingerprint, content_stamps) == (
                self.dataset.compute_fingerprint(),
                read_content_stamps(self._data_path),
            ):
                self.data_stamps = stamps

    def _read_dataset(self) -> Dataset:
        task = self.runner.task
        with self.selection.activate():
            dataset: Dataset = (
                task.load_contributed_dataset(self._data_path)
                if hasattr(task, "load_contributed_dataset")
                else task.load_dataset(self._data_path)
            )
        return dataset

    def _iterate_earlier_datasets(self) -> Iterator[Dataset]:
        """An earlier release skipped less text, so it may have recorded other ids for the rest."""
        # The built-in tasks' formats before 0.4.0 differ only by whole files, which keeps the ids.
        for text_format in EARLIER_FORMATS[: 2 if has_example_stamps(self._task) else None]:
            try:
                with use_text_format(text_format):
                    dataset = self._read_dataset()
            except ValueError:  # That release could not load these files either.
                continue
            yield dataset

    def pack_copied_ids(
        self, used_ids: ExampleIds, pending_ids: ExampleIds, signatures_path: Path
    ) -> bytes:
        """Return the ids of the examples that `used_ids` contains only as an alias or a copy."""
        ids = find_used_copies(
            signatures_path, self.dataset, used_ids, pending_ids, self._earlier_datasets
        )
        return np.union1d(ids, resolve_aliases(self.dataset, used_ids)).astype("<u8").tobytes()

    def select_examples(
        self, *used_id_arrays: ExampleIds, released_id_arrays: Sequence[ExampleIds] = ()
    ) -> None:
        """Raise `InsufficientDataError` if the unused ones are too few for a turn.

        Released examples come last, because a turn that repeats an undone one earns nothing.
        """
        self.indices = self._order.list_unused_indices(*used_id_arrays)
        if released_id_arrays:
            new_count = self._postpone_examples(*released_id_arrays)
            if new_count < len(released_id_arrays[-1]):  # Otherwise each retry has the same ones.
                for ids in released_id_arrays[-_ROTATED_SUBMISSION_COUNT:]:
                    self._postpone_examples(ids)
        release_freed_memory()  # The heap would retain the previous indices, up to 32 MB each.
        min_count = get_min_example_count(self.runner.task)
        if len(self.indices) < min_count:
            raise InsufficientDataError(
                f"{self._data_path} has {len(self.indices)} unused examples of "
                f"{len(self._order.indices)}, and a turn needs {min_count}. A turn on "
                "used examples earns nothing, so continue with new data. Copies count as used."
            )

    def _postpone_examples(self, *id_arrays: ExampleIds) -> int:
        """Move these to the end of `indices`, and return the number of the others."""
        is_other = np.isin(self.indices, self._order.list_unused_indices(*id_arrays), kind="table")
        self.indices = np.concatenate([self.indices[is_other], self.indices[~is_other]])
        return int(is_other.sum())

    def select_backend(self, weights: Weights) -> None:
        select_training_backend(self.runner, weights, self.dataset)

    def warm_up(self, terms: TurnTerms, weights: Weights | None = None) -> TurnBudget:
        """Select the backend, and time a step and an encoding, before a deposit is locked.

        By default it uses the weights of the task's `create_model`, which need no download.
        """
        self.discard_turn()
        weights = weights or self.runner.create_initial_weights(0)
        with limit_model_memory():
            self.select_backend(weights)
        scan_start_time = time.monotonic()
        self.read_data_stamps()
        budget = self.start_session(HeldVersion(0, weights.compute_hash(), weights), terms)
        with limit_model_memory():
            self.run_step()  # The first step also creates the optimizer's state.
        start_time = time.monotonic()
        self.run_step()
        step_end_time = time.monotonic()
        self.encode_result(0, self.get_trained_weights(), byte_share=1.0)
        self.metric.compute_delta_norm(weights, self._child)  # The self-check's main part.
        steps_s = (
            REQUIRED_STEP_MARGIN * (budget.required_step_count - 1) * (step_end_time - start_time)
        )
        budget = dataclasses.replace(
            budget,
            startup_ms=1000 * (start_time - scan_start_time + steps_s),
            step_ms=1000 * (step_end_time - start_time),
            encode_ms=1000 * (time.monotonic() - step_end_time),
        )
        self.discard_turn()
        return budget

    @property
    def has_session(self) -> bool:
        return hasattr(self, "session")

    def start_session(self, head: HeldVersion, terms: TurnTerms) -> TurnBudget:
        self.discard_turn()
        verify_training_backend(self.runner, head.weights, self.dataset)
        self.base = head
        self.recipe, self.limits = load_turn_settings(
            self.runner.task, terms.recipe, terms.steering
        )
        blob, path = terms.steering.metric, terms.metric_path
        self.metric = (
            decode_metric(read_verified_blob(blob.hash, path), self.runner.manifest)
            if blob and path
            else create_euclidean_metric(self.runner.manifest)
        )
        if self.recipe.epsilon is not None:  # The seeded order depends on every example.
            self.indices = np.random.default_rng().permutation(self.indices)
        self._bits_per_parameter = terms.parameters.bits_per_parameter
        step_count = min(self.limits.max_step_count, self.recipe.count_max_steps(len(self.indices)))
        # Privacy comes first. The self-check shrinks a delta that exceeds the calibrated limits.
        task, batch_size = self.runner.task, self.recipe.batch_size
        required_step_count = count_required_steps(task, batch_size)
        step_count = max(step_count, required_step_count)
        self.planned_indices = indices = self.indices[: step_count * batch_size]
        if self.recipe.is_preconditioned:  # Its equal batches can be smaller than `batch_size`.
            batches = np.array_split(indices, math.ceil(len(indices) / batch_size))
            read_counts = np.cumsum(list(map(len, batches)))
            short_count = int(read_counts.searchsorted(get_min_example_count(task)))
            required_step_count = max(required_step_count, min(short_count + 1, step_count))
        self.session = start_recipe_session(
            self.runner,
            self.recipe,
            head.weights,
            self.dataset,
            indices,
            seed=int(self._random_generator.integers(1 << 62)),
            metric=self.metric,
        )
        return TurnBudget(
            duration_ms=terms.parameters.turn_duration_ms,
            timeout_ms=terms.parameters.turn_timeout_ms,
            slot_ms=terms.parameters.slot_ms,
            max_step_count=step_count,
            required_step_count=required_step_count,
            can_split_step=self.recipe.is_preconditioned and self.recipe.epsilon is None,
            byte_count=get_turn_byte_budget(self.runner.manifest, self._bits_per_parameter),
            fixed_byte_count=get_minimum_segment_size(self.runner.manifest),
        )

    def run_step(self) -> None:
        run_recipe_step(self.session, self.recipe, self.base.version)
        if self.session.step_count == 1:  # It hashes the whole backbone, which outlasts a slot.
            self.session.check_frozen_parameters()

    def run_partial_step(self) -> None:
        self.session.run_partial_step(list_trailing_names(self.runner.manifest))

    def rebase_session(self, head: HeldVersion) -> None:
        """Skipping versions gives the same weights as rebasing on each, with no step between."""
        old, self.base = self.base, head
        vars(self).pop("_child", None)
        trim_heap(head.weights)
        alpha = self.recipe.rebase_alpha ** (head.version - old.version)
        self.session.rebase(old.weights, head.weights, alpha)

    def get_trained_weights(self) -> Weights:
        """The result is valid until the next step or rebase."""
        return self.session.get_live_weights(checks_frozen_parameters=False)

    def encode_first_segment(self, trained: Weights, byte_share: float) -> bool:
        """Encode and check what the last step does not change. Return False if that cannot help."""
        manifest, bits, parent = self.runner.manifest, self._bits_per_parameter, self.base
        is_final = self.session.has_partial_step and self.recipe.rebase_alpha == 1
        if not (is_final and can_split_delta(manifest, bits)):
            return False
        plans = plan_segments(manifest, bits, byte_share)
        trim_heap(trained)
        segments = [encode_delta(parent, trained, *plan) for plan in plans]
        result, self._child = assemble_turn(0, parent, segments, self._pack_used_ids())
        result, _ = self._limit_result(result)
        norm = self.metric.compute_delta_norm(parent.weights, self._child, plans[1].omitted_names)
        del self._child
        # Buffers from before and after the last step would reveal its examples' statistics.
        content = rescale_segment(result.segments[0], 1, parent.weights)
        self.first_segment = FirstSegment(content, norm, result.example_ids, plans[1])
        return True

    def encode_result(self, turn_id: int, trained: Weights, byte_share: float) -> EncodedTurn:
        vars(self).pop("_child", None)  # The new one needs its memory.
        trim_heap(trained)
        parent, ids = self.base, self._pack_used_ids()
        if (first := self.first_segment) is None:
            bits = byte_share * self._bits_per_parameter
            result, self._child = create_encoded_turn(turn_id, parent, trained, bits, ids)
        else:
            segments = first.content, encode_delta(parent, trained, *first.next_plan)
            result, self._child = assemble_turn(turn_id, parent, segments, ids)
        return result

    def _pack_used_ids(self) -> bytes:
        return self._order.pack_ids(self.indices[: self.session.used_example_count])

    def check_result(self, result: EncodedTurn) -> EncodedTurn:
        """Return `result`, or a smaller delta, which no public check of the gate can reject."""
        result, self.has_doubtful_labels = self._limit_result(result)
        if self.has_doubtful_labels:
            _logger.warning(WRONG_LABELS_WARNING)
        return result

    def _limit_result(self, result: EncodedTurn) -> tuple[EncodedTurn, bool]:
        """Also return whether the labels look wrong. `first_segment` may have been uploaded."""
        limits = adapt_limits(self.limits, self.recipe, self.base.version)
        parent, first = self.base.weights, self.first_segment
        fixed_norm, names = (
            (first.norm, list_trailing_names(parent.manifest)) if first else (0, None)
        )
        free_norm, factor = self.metric.compute_delta_norm(parent, self._child, names), 1.0
        norm = math.hypot(fixed_norm, free_norm)
        if free_norm and (clipped_norm := compute_clip_factor(limits, norm) * norm) < norm:
            factor = math.sqrt(max(clipped_norm**2 - fixed_norm**2, 0)) / free_norm
            norm = max(clipped_norm, fixed_norm)
        if factor < 1 or any(
            change > limits.get_buffer_limit(name)
            for name, change in compute_buffer_changes(parent, self._child).items()
        ):
            _logger.info("The result is clipped, and its delta multiplied by %.3g.", factor)
            result = self._clip_result(result, limits, factor)
        if finding := check_public_limits(limits, parent, self._child, norm):
            raise SelfCheckError(explain_finding(finding))
        return result, has_low_confidence(limits, parent, self._child, norm)

    def _clip_result(self, result: EncodedTurn, limits: GateLimits, factor: float) -> EncodedTurn:
        child = clip_buffers(limits, self.base.weights, self._child)
        segments, start = list(result.segments), int(self.first_segment is not None)
        segments[start:] = [rescale_segment(item, factor, child) for item in segments[start:]]
        del child, self._child  # The new one needs its memory.
        result, self._child = assemble_turn(result.turn_id, self.base, segments, result.example_ids)
        return result

    def verify_inputs(self) -> None:
        """A child of damaged weights, as from a spill file, would forfeit with `hash_mismatch`.

        Call this between the encoding and the submission.
        """
        if not isinstance(self.runner.task, PretrainedTask):  # A library's steps are all alike.
            self.session.check_frozen_parameters()
        if (actual_hash := self.base.weights.compute_hash()) != self.base.weights_hash:
            raise SelfCheckError(
                f"The local copy of version {self.base.version} is damaged: it has hash "
                f"{actual_hash}, expected {self.base.weights_hash}."
            )

    def discard_turn(self) -> None:
        if self.has_session:
            self.session.close()
        for name in ("session", "base", "_child", "first_segment"):
            vars(self).pop(name, None)
