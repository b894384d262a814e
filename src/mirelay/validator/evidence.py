"""Judges a challenge's evidence, and tests whether an earlier turn has prepared the attack."""

import functools

from mirelay.protocol.api import Job, JobKind
from mirelay.tasks.recipe import RecipeSettings
from mirelay.validation.calibration import Calibration
from mirelay.validation.evidence import (
    LINEAGE_LENGTH,
    AttackRates,
    evaluate_evidence,
    select_ancestors,
)
from mirelay.validation.reference_turns import iterate_reference_versions
from mirelay.validator.versions import VersionReader
from mirelay.validator.worker import Worker
from mirelay.weights.model_weights import Weights


async def judge_evidence(
    worker: Worker,
    reader: VersionReader,
    job: Job,
    text: str,
    settings: tuple[RecipeSettings, Calibration],
    versions: tuple[Weights, Weights],
) -> AttackRates:
    """Raise `EvidenceError` for invalid `text`. A confirmation measures only the rates."""
    turn, runner, secret_data = job.turn, worker.runner, worker.secret_data
    evaluate_text = functools.partial(
        evaluate_evidence,
        runner,
        secret_data,
        text,
        versions,
        is_confirmation=job.kind is JobKind.CONFIRMATION,
        # The upgrade from format 1 sets `rules_version` to 2. Only its turns have no slack.
        rules_version=1 if turn.due_ms == turn.deadline_ms else turn.rules_version,
    )
    rates = await worker.run_function(evaluate_text)
    if not rates.is_upheld or job.kind is JobKind.CONFIRMATION:
        return rates
    for record in select_ancestors(await reader.list_lineage(turn.parent_version, LINEAGE_LENGTH)):
        ancestor = await reader.get_weights(record.version, record.weights_hash)
        rates = await worker.run_function(evaluate_text, ancestors=[ancestor.weights])
        if not rates.is_upheld:
            return rates
    references = iterate_reference_versions(
        runner, *settings, secret_data, versions, turn.parent_version, runner.start_step
    )
    return await worker.run_function(evaluate_text, references=references)
