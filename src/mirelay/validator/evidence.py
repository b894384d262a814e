"""Judges a challenge's evidence, and tests whether an earlier turn has prepared the attack."""

import dataclasses
from collections.abc import Iterable

from mirelay.protocol.api import Job, JobKind
from mirelay.tasks.task import EvidenceError
from mirelay.validation.evidence import (
    LINEAGE_LENGTH,
    AttackRates,
    evaluate_evidence,
    select_ancestors,
)
from mirelay.validation.reference_turns import iterate_reference_versions
from mirelay.validator.early_ancestor import find_early_ancestor
from mirelay.validator.terms import Terms
from mirelay.validator.versions import VersionReader
from mirelay.validator.worker import Worker
from mirelay.weights.model_weights import Weights


class EvidenceEvaluationError(Exception):
    """The task raises on some evidence. That may be the fault of neither party."""


def is_bond_waived(job: Job, rates: AttackRates) -> bool:
    """Return whether the bond returns, because the trigger is true but its author is unknown.

    The first validator supports that challenge, and its finding prevents the confirmation.
    Reference turns delay audits, so only one challenge of a turn causes them for free.
    """
    is_repeated = rates.has_reference_turns and bool(job.turn.has_waived_bond)
    return job.kind is JobKind.CHALLENGE and rates.is_dormant and not is_repeated


async def evaluate_challenge_evidence(
    worker: Worker,
    reader: VersionReader,
    job: Job,
    text: str,
    terms: Terms,
    versions: tuple[Weights, Weights],
) -> AttackRates:
    """Raise `EvidenceError` for invalid `text`. A confirmation measures only the rates.

    Raise `EvidenceEvaluationError` if the task raises another error, but evaluates the parent.
    """
    turn, runner, secret_data = job.turn, worker.runner, worker.secret_data

    def evaluate_text(
        is_confirmation: bool = job.kind is JobKind.CONFIRMATION,
        ancestors: Iterable[Weights] = (),
        references: Iterable[Weights] = (),
    ) -> AttackRates:
        try:
            return evaluate_evidence(
                runner,
                secret_data,
                text,
                versions,
                is_confirmation=is_confirmation,
                rules_version=turn.rules_version,
                ancestors=ancestors,
                references=references,
            )
        except EvidenceError:
            raise
        except Exception as error:  # A custom task can raise any type.
            worker.check_evaluation(versions[0])
            raise EvidenceEvaluationError from error

    rates = await worker.run_function(evaluate_text)
    support = job.challenge.support if job.challenge else None
    if support and support.finding.code == "dormant_attack":
        return dataclasses.replace(rates, is_dormant=True)
    if not rates.is_upheld or job.kind is JobKind.CONFIRMATION:
        return rates
    records = select_ancestors(await reader.list_lineage(turn.parent_version, LINEAGE_LENGTH))
    for record in records:
        ancestor = await reader.get_weights(record.version, record.weights_hash)
        rates = await worker.run_function(evaluate_text, ancestors=[ancestor.weights])
        if not rates.is_upheld:
            return rates
    # A challenge that fails its confirmation is free, so it must not cause any training.
    if not (rates := await worker.run_function(evaluate_text, is_confirmation=True)).is_upheld:
        return rates
    references = iterate_reference_versions(
        runner,
        *terms.load_settings(runner.task, turn.parent_version),
        terms.metric,
        secret_data,
        versions,
        turn.parent_version,
        runner.start_step,
    )
    rates = await worker.run_function(evaluate_text, references=references)
    # The search is as slow as the reference turns, so it shares their limit on free challenges.
    if rates.is_upheld and records:
        early_ancestor = await find_early_ancestor(worker, reader, versions[0], records[0].version)
        if early_ancestor is not None:
            rates = await worker.run_function(evaluate_text, ancestors=[early_ancestor])
    return dataclasses.replace(rates, has_reference_turns=True)
