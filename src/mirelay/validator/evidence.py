"""Judges a challenge's evidence, and tests whether an earlier turn has prepared the attack."""

import dataclasses
import functools

from mirelay.protocol.api import Job, JobKind
from mirelay.validation.evidence import (
    LINEAGE_LENGTH,
    AttackRates,
    evaluate_evidence,
    select_ancestors,
)
from mirelay.validation.reference_turns import iterate_reference_versions
from mirelay.validator.terms import Terms
from mirelay.validator.versions import VersionReader
from mirelay.validator.worker import Worker
from mirelay.weights.model_weights import Weights

_MAX_WAIVER_COUNT = 10_000


class BondWaivers:
    """Returns the bond for a true trigger whose author is unknown, once per account and turn.

    The first validator supports that challenge, and its finding prevents the confirmation.
    """

    def __init__(self) -> None:
        self._challenge_ids: dict[tuple[int, str], int] = {}

    def grant_waiver(self, job: Job, rates: AttackRates) -> bool:
        challenge, is_first_test = job.challenge, job.kind is JobKind.CHALLENGE
        if not (challenge and is_first_test and rates.is_dormant):
            return False
        if len(self._challenge_ids) >= _MAX_WAIVER_COUNT:
            del self._challenge_ids[next(iter(self._challenge_ids))]
        # Reference turns delay audits, so all accounts share one waiver for them.
        key = challenge.turn_id, "" if rates.has_reference_turns else challenge.account_id
        return self._challenge_ids.setdefault(key, challenge.challenge_id) == challenge.challenge_id


async def evaluate_challenge_evidence(
    worker: Worker,
    reader: VersionReader,
    job: Job,
    text: str,
    terms: Terms,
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
        rules_version=turn.rules_version,
    )
    rates = await worker.run_function(evaluate_text)
    support = job.challenge.support if job.challenge else None
    if support and support.finding.code == "dormant_attack":
        return dataclasses.replace(rates, is_dormant=True)
    if not rates.is_upheld or job.kind is JobKind.CONFIRMATION:
        return rates
    for record in select_ancestors(await reader.list_lineage(turn.parent_version, LINEAGE_LENGTH)):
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
    return dataclasses.replace(rates, has_reference_turns=True)
