"""The sequence of `network init`: load, check, fit and write (journal/init-phases.md)."""

import logging
import os
import shutil
import tempfile
from importlib.metadata import distributions
from pathlib import Path

from blake3 import blake3
from msgspec.structs import asdict, replace

import mirelay
from mirelay.operator.configuration.layout import NetworkLayout
from mirelay.operator.configuration.specification import NetworkSpecification
from mirelay.operator.genesis import checks
from mirelay.operator.genesis.directories import (
    estimate_network,
    stage_network,
    write_directories,
)
from mirelay.operator.genesis.fitting import fit_initial_model
from mirelay.operator.genesis.handoff_budget import derive_handoff_budget
from mirelay.operator.genesis.inputs import (
    TrainingInputs,
    load_specified_task,
    load_training_inputs,
)
from mirelay.operator.genesis.metered_runner import TRAINING_COST
from mirelay.operator.genesis.model import InitialModel
from mirelay.operator.genesis.phases import PhaseRunner
from mirelay.operator.genesis.process_check import check_new_process
from mirelay.operator.genesis.staging import (
    create_work_directory,
    find_cache_directory,
    pack_directory,
    stage_inputs,
)
from mirelay.operator.secret_data.secret_check import (
    list_checked_indices,
    stage_secret_file,
)
from mirelay.operator.secret_data.used_examples import TRAINING_RECORD_NAME, UsedExamples
from mirelay.operator.trial_turns import check_trial_turns
from mirelay.storage.directories import PRIVATE_DIRECTORY_MODE
from mirelay.tasks.compute.backend_selection import select_training_backend
from mirelay.tasks.custom.source_imports import compute_import_hashes
from mirelay.tasks.registry import BUILT_IN_TASKS, find_task_source
from mirelay.tasks.task import EvidenceTask
from mirelay.weights.manifest import Manifest

_SECRET_EXAMPLES_PER_TURN = 16  # journal/bugs/F71-*.md has the chains.
_VALIDATION_COST = 8000  # A typical value, for the progress.
_MIN_EVIDENCE_WINDOW_MS = 900_000  # A challenger downloads a version and searches for a trigger.

_logger = logging.getLogger(__name__)


def initialize_network(
    specification: NetworkSpecification, output_directory: Path, phases: PhaseRunner | None = None
) -> InitialModel:
    """After a failure or an interruption, the next call reuses the phases that had finished."""
    phases = phases or PhaseRunner()
    with (
        stage_network(output_directory) as staging_directory,
        tempfile.TemporaryDirectory(dir=staging_directory) as name,
        stage_inputs(specification) as specification,
    ):
        specification, inputs = _load_checked_inputs(specification, Path(name), phases)
        output_key = blake3(os.fsencode(output_directory.resolve())).hexdigest(8)
        saved_directory = (find_cache_directory() or Path(name)) / f"init-{output_key}"
        saved_directory.mkdir(PRIVATE_DIRECTORY_MODE, parents=True, exist_ok=True)
        phases.enable_saving(saved_directory, _hash_inputs(specification, inputs))
        model = _fit_checked_model(specification, inputs, phases)
        _check_model(specification, inputs, model, phases)
        with phases.track_phase("Writing the network"):
            write_directories(specification, model, layout := NetworkLayout(staging_directory))
            used = UsedExamples(layout.operator_directory)
            used.save_record(TRAINING_RECORD_NAME, inputs.training_data)
            used.save_record(model.secret_data_hash, inputs.secret_data)
    shutil.rmtree(saved_directory, ignore_errors=True)
    return model


def check_network(
    specification: NetworkSpecification, phases: PhaseRunner | None = None
) -> Manifest:
    """Run only the checks of `initialize_network`, and return the model's manifest."""
    phases = phases or PhaseRunner()
    with create_work_directory() as name, stage_inputs(specification) as specification:
        specification, inputs = _load_checked_inputs(specification, Path(name), phases)
        _check_secret_data(specification, inputs, phases)
    return inputs.weights.manifest


def create_initial_model(
    specification: NetworkSpecification,
    phases: PhaseRunner | None = None,
    inputs: TrainingInputs | None = None,
) -> InitialModel:
    """Compute the model of a staged specification for `write_network`, in this process alone."""
    phases = phases or PhaseRunner()
    inputs = inputs or load_training_inputs(specification, phases.add_cost)
    checks.check_datasets(inputs.training_data, inputs.secret_data)
    return _fit_checked_model(specification, inputs, phases)


def _load_checked_inputs(
    specification: NetworkSpecification, directory: Path, phases: PhaseRunner
) -> tuple[NetworkSpecification, TrainingInputs]:
    """The resulting specification names the validators' copy of `secret_data`, in `directory`."""
    if specification.public_data is not None:
        _logger.warning(
            "Warning: public_data is neither used nor published; move it into training_data."
        )
    with phases.track_phase("Loading the model and the data"):
        task, source = load_specified_task(specification), specification.secret_data
        path = pack_directory(task, source, directory / "secret_data")
        inputs = load_training_inputs(replace(specification, secret_data=path), phases.add_cost)
        specification = _extend_default_window(specification, inputs)
        estimate_network(specification, inputs.weights.manifest)  # It checks the upload's size.
        checks.check_datasets(inputs.training_data, inputs.secret_data)
        is_packed = path != source
        path = path if is_packed else stage_secret_file(task, source, directory)
        specification = replace(specification, secret_data=path)
    with phases.track_phase("Checking a step in a new process"):
        trained = checks.run_trial_steps(specification, inputs)
        check_new_process(specification, inputs, trained)
        checks.check_fingerprint(inputs.secret_data)
    if not is_packed:  # A dataset may read its file lazily.
        inputs = inputs._replace(secret_data=inputs.runner.task.load_dataset(path))
    return specification, inputs


def _extend_default_window(
    specification: NetworkSpecification, inputs: TrainingInputs
) -> NetworkSpecification:
    """The only built-in task with evidence has synthetic data, and serves for quick trials."""
    if specification.task in BUILT_IN_TASKS or not isinstance(inputs.runner.task, EvidenceTask):
        return specification
    window_ms = derive_handoff_budget(specification, inputs.weights.manifest).parameters.window_ms
    defaults = {"window_ms": max(window_ms, _MIN_EVIDENCE_WINDOW_MS)}
    return replace(specification, parameters=defaults | specification.parameters)


def _check_secret_data(
    specification: NetworkSpecification, inputs: TrainingInputs, phases: PhaseRunner
) -> None:
    with phases.track_phase("Selecting a backend"):
        select_training_backend(runner := inputs.runner, inputs.weights, inputs.training_data)
        runner.evaluation_backend = runner.training_backend  # They then share the prefix cache.
    phases.run_phase(
        "Checking secret_data",
        len(list_checked_indices(inputs.secret_data)),
        lambda: checks.check_secret_data(specification, inputs),
    )
    count = len(inputs.secret_data)
    _logger.info(
        "%d secret examples may tell an ordinary turn from noise for %d turns or more, but only "
        "while the model still improves clearly. Then pay falls. More examples last longer.",
        count,
        count // _SECRET_EXAMPLES_PER_TURN,
    )


def _fit_checked_model(
    specification: NetworkSpecification, inputs: TrainingInputs, phases: PhaseRunner
) -> InitialModel:
    _check_secret_data(specification, inputs, phases)
    model = fit_initial_model(specification, inputs, phases)
    model.weights.flush_subnormals()  # A checkpoint can have some, and weight decay creates more.
    return model


def _check_model(
    specification: NetworkSpecification,
    inputs: TrainingInputs,
    model: InitialModel,
    phases: PhaseRunner,
) -> None:
    budget = derive_handoff_budget(specification, model.weights.manifest, model.step_ms)
    step_count = model.limits.max_step_count + model.limits.step_count
    phases.run_phase(
        "Checking honest turns",
        TRAINING_COST * step_count * model.recipe.batch_size + _VALIDATION_COST,
        lambda: check_trial_turns(inputs.runner, model, budget.parameters, inputs.secret_data),
    )


def _hash_inputs(specification: NetworkSpecification, inputs: TrainingInputs) -> bytes:
    """Cover the content of each path, each other setting, and the installed packages."""
    settings = {
        key: item for key, item in asdict(specification).items() if not isinstance(item, Path)
    }
    # The datasets' fingerprints cover the tokens of that temporary file.
    settings["task_options"] = specification.task_options | {"processor_file": None}
    source = find_task_source(specification.task, specification.task_file)
    items = (
        settings,
        source and (source.compute_hash(), compute_import_hashes(specification.task, source)),
        inputs.weights.compute_hash(),
        inputs.is_pretrained,
        inputs.training_data.compute_fingerprint(),
        inputs.secret_data.compute_fingerprint(),
        sorted(f"{item.name}=={item.version}" for item in distributions()),
        [path.read_bytes() for path in sorted(Path(mirelay.__file__).parent.rglob("*.py"))],
    )
    return blake3(repr(items).encode()).digest()
