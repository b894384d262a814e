"""Judges the evidence of a challenge."""

import logging

from mirelay.protocol.api import JobKind
from mirelay.protocol.reasons import Reason
from mirelay.tasks.task import EvidenceError
from mirelay.validation.evidence import evaluate_evidence
from mirelay.validator.findings import convert_attack_rates, convert_error
from mirelay.validator.worker import Worker
from mirelay.weights.model_weights import Weights

_ATTEMPT_COUNT = 2

_logger = logging.getLogger(__name__)


def judge_evidence(
    worker: Worker, kind: JobKind, text: str, versions: tuple[Weights, Weights]
) -> tuple[bool, Reason]:
    """Return whether `text` supports its challenge, and the finding.

    A challenge that fails only its confirmation keeps its bond, so the first test also reads the
    confirmation's examples. Otherwise a forgery near the limit could be tried for free.
    """
    arguments = worker.runner, worker.secret_data, text, versions
    for _ in range(_ATTEMPT_COUNT):
        try:
            rates = evaluate_evidence(*arguments, is_confirmation=kind is JobKind.CONFIRMATION)
            if rates.is_upheld and kind is JobKind.CHALLENGE:
                rates = evaluate_evidence(*arguments, is_confirmation=True)
        except EvidenceError as error:
            return False, convert_error("invalid_evidence", error)
        except Exception:  # A custom task can raise any type, which may be neither party's fault.
            worker.check_evaluation(versions[0])
            _logger.exception("The task raises on the evidence of a challenge.")
        else:
            return rates.is_upheld, convert_attack_rates(rates)
    # The error's text may quote a secret example.
    return True, Reason("invalid_evidence", {"detail": "the task cannot evaluate it."})
