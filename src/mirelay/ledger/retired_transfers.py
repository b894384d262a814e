"""Recomputes the transfers in an entry of retired rules (journal/bugs/F1721-retired-transfers.md).

Each transfer must follow from an event, and each such event from a signed request where the rules
needed one. Rewards are recomputed. A fee is read from its event, and must be within its limit.
"""

from collections import Counter
from typing import Any

import msgspec

from mirelay.ledger import books
from mirelay.ledger.decisions import decide_command
from mirelay.ledger.machine import Ledger
from mirelay.ledger.retired_pay import RetiredPay
from mirelay.ledger.rules.abandonment import defer_turn
from mirelay.ledger.rules.administration import derive_upgraded_parameters
from mirelay.ledger.rules.assignment import create_assignment
from mirelay.ledger.rules.review import close_challenge, create_award
from mirelay.ledger.rules.settlement import close_turn
from mirelay.ledger.state import LedgerState
from mirelay.protocol import events
from mirelay.protocol.commands import UpgradeRules
from mirelay.protocol.entries import LedgerEntry
from mirelay.protocol.events import Event
from mirelay.protocol.network import Role
from mirelay.protocol.reasons import Reason
from mirelay.protocol.records import Outcome
from mirelay.protocol.signing import SignedMessage

_UNCHANGED_REQUEST_TYPES = ("redeem_voucher", "fund_pool", "withdraw_credits")
_RECOMPUTED_EVENTS = (
    events.Transfer,
    events.VoucherRedeemed,
    events.CreditsWithdrawn,
    events.TurnAssigned,
    events.TurnClosed,
)


def check_retired_transfers(ledger: Ledger, entry: LedgerEntry, pay: RetiredPay) -> None:
    """Raise `LedgerInvariantError` for a forged `entry`, which follows the last one of `ledger`."""
    state, expected = ledger.fork().state, list[Event]()
    state.index, state.time_ms = entry.index, entry.time_ms
    checker = _EventChecker(state, entry, pay)
    for event in entry.events:
        expected += checker.list_consequences(event)
        state.apply_event(event)
    stored, recomputed = (
        Counter(event for event in map(_describe_event, items) if event)
        for items in (entry.events, expected)
    )
    for difference, verb in ((stored - recomputed, "has"), (recomputed - stored, "lacks")):
        if difference:
            raise books.LedgerInvariantError(
                f"Entry {entry.index} {verb} {next(iter(difference))}, against its other events."
            )


def _describe_event(event: Event) -> str | None:
    return repr(event) if isinstance(event, _RECOMPUTED_EVENTS) else None


class _EventChecker:
    def __init__(self, state: LedgerState, entry: LedgerEntry, pay: RetiredPay) -> None:
        self._state = state
        self._pay = pay
        self._messages = {
            item.compute_id(): item for item in entry.commands if isinstance(item, SignedMessage)
        }
        # An earlier release decided this upgrade, from rules 2 or 3 to rules 4.
        is_upgrade = entry.commands and isinstance(entry.commands[0], UpgradeRules)
        self._upgrade = (
            [
                events.RulesActivated(4),
                events.ParametersChanged(
                    state.parameters_revision + 1, derive_upgraded_parameters(state, 3), ""
                ),
            ]
            if is_upgrade and state.rules_version < 4
            else []
        )
        # Of the last applied request. The current decoder refuses some retired payloads.
        self._signer = ""
        self._fields: dict[str, Any] = {}

    def list_consequences(self, event: Event) -> list[Event]:
        """Return the events that the entry must have because of `event`, possibly with itself."""
        state = self._state
        match event:
            case events.RequestApplied(request_id):
                message = self._messages.get(request_id)
                if message is None or request_id in state.receipts:
                    raise self._create_error(event)
                self._signer, self._fields = message.signer, msgspec.json.decode(message.payload)
                if self._fields.get("type") in _UNCHANGED_REQUEST_TYPES:
                    return decide_command(state, message)
            case events.RulesActivated() | events.ParametersChanged() if event in self._upgrade:
                self._upgrade.remove(event)
            case events.RulesActivated(version):  # Other rules have other rewards and fees.
                self._require_request(event, state.genesis.operator_key, rules_version=version)
            case events.EnrollmentChanged(enrollment):  # It limits a public voucher.
                self._require_request(event, state.genesis.operator_key, type="set_enrollment")
                if msgspec.convert(self._fields["enrollment"], type(enrollment)) != enrollment:
                    raise self._create_error(event)
            case events.VersionAccepted(turn_id=int(turn_id)) if state.rules_version >= 4:
                report = {"type": "report_gate", "turn_id": turn_id, "finding": None}
                self._require_request(event, Role.VALIDATOR, **report)
                turn = state.get_turn(turn_id)
                if (event.weights_hash, event.window_end_ms, event.scale_percent) != (
                    turn.submission and turn.submission.weights_hash,
                    state.time_ms + state.get_terms(turn).window_ms,
                    msgspec.UNSET,
                ):
                    raise self._create_error(event)
            case events.TurnDeferred(turn_id, deferral):
                if state.get_turn(turn_id).version is not None:  # It would lose its reward.
                    raise self._create_error(event)
                return defer_turn(state, state.get_turn(turn_id), deferral)
            case events.ChallengeSupported(challenge_id, _, suspicion):
                challenge = state.get_open_challenge(challenge_id)
                self._pay.claim_bond_waiver(state, challenge, suspicion.finding)
            case events.ParametersChanged(revision):
                self._require_request(event, state.genesis.operator_key, revision=revision)
                stored = self._pay.stored_parameters[len(state.parameter_history)]
                signed = self._fields.get("parameters")
                if not signed or any(stored.get(key, item) != item for key, item in signed.items()):
                    raise self._create_error(event)
            case events.RecipeChanged(revision):  # Another calibration resets the scale of pay.
                self._require_request(event, state.genesis.operator_key, revision=revision)
                signed_calibration = self._fields.get("record", {}).get("calibration_json")
                if signed_calibration != event.record.calibration_json:
                    raise self._create_error(event)
            case events.TurnAssigned():
                return create_assignment(state, event.account_id)
            case events.TurnAudited(turn_id, audit):
                stored = msgspec.to_builtins(audit) | {"turn_id": turn_id}
                names = "turn_id", "score_micros", "example_count", "size_percent"
                fields = {name: stored.get(name) for name in names}
                self._fields.setdefault("example_count", 0 if state.rules_version >= 4 else None)
                self._require_request(event, Role.VALIDATOR, type="report_audit", **fields)
                if audit.cohort:  # It would set the pay of later turns, or stop their admission.
                    raise self._create_error(event)
                reward = self._pay.compute_reward(state, state.get_turn(turn_id), audit)
                if audit.reward != reward:
                    raise books.LedgerInvariantError(
                        f"Entry {state.index} has {event}, expected reward={reward}."
                    )
            case events.TurnClosed():
                return self._close_turn(event)
            case events.FeeRefunded(turn_id=turn_id, amount=amount):
                turn, account = state.get_turn(turn_id), books.get_deposit_account(turn_id)
                sponsored_amount = min(amount, turn.sponsored_deposit)
                return books.create_transfers(
                    (books.FORFEITED_POOL, account, amount),
                    (account, books.get_sponsored_account(turn.account_id), sponsored_amount),
                    (account, turn.account_id, amount - sponsored_amount),
                )
            case events.ChallengeOpened(item):
                self._require_request(
                    event, item.account_id, type="open_challenge", turn_id=item.turn_id
                )
                if item.bond > self._fields.pop("max_bond", 0):  # One request opens one challenge.
                    raise self._create_error(event)
                bond_account = books.get_bond_account(item.challenge_id)
                return [events.Transfer(item.account_id, bond_account, item.bond)]
            case events.ChallengeClosed():
                return self._close_challenge(event)
        return []

    def _close_turn(self, event: events.TurnClosed) -> list[Event]:
        turn, forfeited = self._state.get_turn(event.turn_id), 0
        if event.outcome in (Outcome.REJECTED, Outcome.OVERTURNED):
            self._require_finding(event, turn_id=turn.turn_id)
            forfeited = turn.deposit
        elif event.outcome is Outcome.ABANDONED:
            forfeited = min(event.forfeited, self._pay.get_max_fee(self._state, turn))
        elif event.outcome is Outcome.VOIDED and turn.audit and self._state.rules_version >= 4:
            raise self._create_error(event)
        elif event.outcome is Outcome.PAID:
            self._pay.record_payment(self._state, turn)
        reward = turn.reward or 0 if event.outcome is Outcome.PAID else 0
        causes = event.outcome, event.reason_code, event.reasons
        return close_turn(self._state, turn, *causes, forfeited=forfeited, reward=reward)

    def _close_challenge(self, event: events.ChallengeClosed) -> list[Event]:
        challenge = self._state.get_open_challenge(event.challenge_id)
        result = close_challenge(challenge, event.is_upheld, event.reasons)
        if event.is_upheld:
            self._require_finding(
                event, type="report_confirmation", challenge_id=event.challenge_id
            )
            return result + create_award(self._state, challenge)
        if event.is_upheld is False:
            self._require_finding(event, type="report_challenge", challenge_id=event.challenge_id)
            finding = msgspec.convert(self._fields["finding"], Reason)
            if self._fields.get("is_supported") and self._pay.claim_bond_waiver(
                self._state, challenge, finding
            ):
                raise self._create_error(event)
        return result

    def _require_finding(self, event: Event, **fields: object) -> None:
        self._require_request(event, Role.VALIDATOR, **fields)
        if self._fields.get("finding") is None:
            raise self._create_error(event)

    def _require_request(self, event: Event, signer: Role | str, **fields: object) -> None:
        has_signer = (
            self._state.find_member(signer, self._signer) is not None
            if isinstance(signer, Role)
            else signer == self._signer
        )
        if not has_signer or any(self._fields.get(name) != fields[name] for name in fields):
            raise self._create_error(event)

    def _create_error(self, event: Event) -> books.LedgerInvariantError:
        return books.LedgerInvariantError(
            f"Entry {self._state.index} has {event} without a new signed request for it."
        )
