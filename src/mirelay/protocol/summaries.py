"""The first and the last line of a receipt: what happened to a turn, and what to do next."""

from mirelay.protocol.reasons import EXACT_FINDING_CODES
from mirelay.protocol.records import NETWORK_CLOSED_REASON_CODE, Outcome, Turn, TurnState

_NO_ACTION = "Nothing. The turn settles by itself, also while you are offline."
_CHECK_LABELS = "Check your examples for wrong labels before you contribute again."
_ADD_EXAMPLES = "Contribute again with more examples, or with ones that the model has not seen."
_OPEN_TURN_SUMMARIES = {
    TurnState.TRAINING: ("Your turn is in progress.", "Keep `mirelay contribute` running."),
    TurnState.SUBMITTED: ("Your training has arrived and is being checked.", _NO_ACTION),
    TurnState.ACCEPTED: ("Your training was added to the model.", _NO_ACTION),
}


def summarize_turn(turn: Turn) -> tuple[str, str]:
    """Return the summary and the advice."""
    if turn.is_overturned and turn.deferral is not None:
        refund = "was returned" if turn.settlement else "returns after a delay"
        return (
            f"A challenge undid your turn, so it earns nothing. Your whole deposit {refund}.",
            "An earlier turn can cause this. Contribute again, also with the same examples.",
        )
    if (settlement := turn.settlement) is None:
        if turn.scale_percent < 100:
            summary = f"Your training was scaled to {turn.scale_percent}%, and added to the model."
            return summary, _NO_ACTION
        if turn.state in _OPEN_TURN_SUMMARIES:
            return _OPEN_TURN_SUMMARIES[turn.state]
        cause, advice = _explain_failure(turn)
        return f"{cause}, and your whole deposit returns after a delay.", advice
    cost = f"you lost {settlement.forfeited}" if settlement.forfeited else "it cost you nothing"
    if settlement.outcome.is_forfeiture:
        cost = f"you lost your deposit of {settlement.forfeited}"
    if settlement.outcome is Outcome.VOIDED:
        advice = "Run `mirelay contribute`, or keep it running, for another turn."
        if settlement.reason_code == NETWORK_CLOSED_REASON_CODE:
            advice = "The network is closed. Collect your credits with `mirelay withdraw`."
        return "Your turn was cancelled through no fault of yours, and cost you nothing.", advice
    if turn.refusal is not None or settlement.outcome is Outcome.ABANDONED:
        cause, advice = _explain_failure(turn)
        return f"{cause}, and {cost}.", advice
    if settlement.reason_code in EXACT_FINDING_CODES:
        return (
            f"Your upload broke a published limit of the network, and {cost}.",
            "Use an unmodified, current Mirelay, which checks these limits before it submits.",
        )
    if settlement.outcome.is_forfeiture:
        return f"Your training was found to harm the model, and {cost}.", _CHECK_LABELS
    if settlement.reward:
        return (
            f"Your training improved the model, and you earned {settlement.reward}.",
            "Contribute again with new examples, or collect your credits with `mirelay withdraw`.",
        )
    return "Your training was accepted, but added too little to earn a reward.", _ADD_EXAMPLES


def _explain_failure(turn: Turn) -> tuple[str, str]:
    if turn.refusal is None:
        return (
            "Your turn ended without a result that the network could use",
            "Run `mirelay check`, and keep the computer awake and online during your next turn.",
        )
    finding = turn.refusal.finding
    match finding.code, finding.values:
        case "group_harm", {"class_name": name}:
            effect = f'made the model worse at "{name}"'
            advice = f'Check that your examples of "{name}" have that label, and that no others do.'
        case "no_benefit", _:
            effect, advice = "did not improve the model", _ADD_EXAMPLES
        case "copied_delta", _:
            effect, advice = "repeated an earlier change", _ADD_EXAMPLES
        case _:
            effect, advice = "made the model worse", _CHECK_LABELS
    return f"Your training was not used because in a test it {effect}", advice
