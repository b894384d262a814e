"""The pure function from state and command to events. It raises `RequestError` to refuse."""

from typing import assert_never

from mirelay.ledger.rules import (
    administration,
    archives,
    assignment,
    audits,
    confirmations,
    credits,
    evaluations,
    members,
    review,
    steering,
    tickets,
    turns,
    undoing,
    verdicts,
)
from mirelay.ledger.state import LedgerState
from mirelay.protocol import commands, events
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.events import Event
from mirelay.protocol.network import Role
from mirelay.protocol.signing import SignedMessage
from mirelay.protocol.types import decode_json


def decide_command(state: LedgerState, command: commands.Command) -> list[Event]:
    """Return the command's events without changing `state`.

    The caller has verified the signature of a signed request: the leader before it proposes, and
    the offline verifier. Followers do not repeat that.
    """
    match command:
        case SignedMessage():
            return _decide_signed_request(state, command)
        case commands.AssignTurn():
            return assignment.assign_turn(state, command)
        case commands.ExpireTurn():
            return turns.expire_turn(state, command)
        case commands.VoidTurn():
            return administration.void_turn(state, command)
        case commands.UpgradeRules():
            return administration.upgrade_rules(state, command)
        case commands.RecordColdStart():
            return credits.record_restore()
        case commands.PromoteReplica():
            return members.promote_replica(state, command.index)
        case commands.RequeueTicket():
            return tickets.requeue_ticket(state, command.account_id)
        case commands.CreateNetwork():
            raise RequestError(ErrorCode.STATE_CONFLICT, "The network already exists.")
        case commands.RecordDisruption():
            raise RequestError(ErrorCode.STATE_CONFLICT, "The command belongs to retired rules.")
        case _:
            assert_never(command)


def _decide_signed_request(state: LedgerState, message: SignedMessage) -> list[Event]:
    request_id = message.compute_id()
    if receipt := state.receipts.get(request_id):
        if receipt.refusal is not None:
            raise RequestError.from_body(receipt.refusal)
        raise RequestError(
            ErrorCode.REQUEST_REPLAYED,
            f"Request {request_id} was already applied at ledger index {receipt.ledger_index}.",
            ledger_index=receipt.ledger_index,
        )
    request = decode_json(message.payload, commands.REQUEST_DECODER)
    if isinstance(request, commands.ValidatorRequest):
        result = _decide_validator_request(state, message.signer, request)
    elif isinstance(request, commands.OperatorRequest):
        result = _decide_operator_request(state, message.signer, request)
    else:
        result = _decide_contributor_request(state, message.signer, request)
    return [events.RequestApplied(request_id), *result]


def _decide_contributor_request(
    state: LedgerState, account_id: str, request: commands.ContributorRequest
) -> list[Event]:
    if isinstance(request, commands.RedeemVoucher):
        return credits.redeem_voucher(state, account_id, request)
    state.require_account(account_id)
    match request:
        case commands.JoinQueue():
            return tickets.join_queue(state, account_id, request)
        case commands.LeaveQueue():
            return tickets.leave_queue(state, account_id)
        case commands.SubmitTurn():
            return turns.submit_turn(state, account_id, request)
        case commands.WithdrawTurn():
            return turns.withdraw_turn(state, account_id, request)
        case commands.WithdrawCredits():
            return credits.withdraw_credits(state, account_id, request)
        case commands.OpenChallenge():
            return review.open_challenge(state, account_id, request)
        case _:
            assert_never(request)


def _decide_validator_request(
    state: LedgerState, signer: str, request: commands.ValidatorRequest
) -> list[Event]:
    validator = state.find_member(Role.VALIDATOR, signer)
    if validator is None:
        raise RequestError(ErrorCode.UNAUTHORIZED, f"Signer {signer} is not a validator.")
    match request:
        case commands.ReportGate():
            return verdicts.report_gate(state, validator.index, request)
        case commands.ReportAudit():
            return audits.report_audit(state, validator.index, request)
        case commands.ReportChallenge():
            return review.report_challenge(state, validator.index, request)
        case commands.ReportConfirmation():
            return confirmations.report_confirmation(state, validator.index, request)
        case commands.ReportEvaluation():
            return evaluations.report_evaluation(state, request)
        case commands.ReportSteering():
            return steering.report_steering(state, request)
        case commands.ReportUndo():
            return undoing.report_undo(state, validator.index, request)
        case _:
            assert_never(request)


def _decide_operator_request(
    state: LedgerState, signer: str, request: commands.OperatorRequest
) -> list[Event]:
    if signer != state.genesis.operator_key and not archives.is_delegated(state, signer, request):
        raise RequestError(ErrorCode.UNAUTHORIZED, f"Signer {signer} is not the operator.")
    match request:
        case commands.FundPool():
            return credits.fund_pool(state, request)
        case commands.SetPaused():
            return administration.set_paused(state, request)
        case commands.ChangeParameters():
            return administration.change_parameters(state, request)
        case commands.ChangeRecipe():
            return administration.change_recipe(state, request)
        case commands.ActivateRules():
            return administration.activate_rules(state, request.rules_version)
        case commands.SetExcluded():
            return administration.set_excluded(state, request)
        case commands.CloseNetwork():
            return administration.close_network(state, request)
        case commands.AcceptRestore():
            return credits.record_restore()
        case commands.RotateSecret():
            return administration.rotate_secret(state, request.secret_data_hash)
        case commands.SetMirrors():
            return [events.MirrorsChanged(request.urls)]
        case commands.SetEnrollment():
            return administration.set_enrollment(state, request)
        case commands.SetArchivePolicy():
            return [events.ArchivePolicyChanged(request.policy)]
        case commands.ArchiveVersions():
            return archives.archive_versions(state, request)
        case commands.ReplaceMember():
            return members.replace_member(state, request.member)
        case commands.AddMember():
            return members.add_member(state, request.member)
        case commands.RemoveMember():
            return members.remove_member(state, request.role, request.index)
        case commands.RevertVersion():
            return undoing.revert_version(state, request)
        case commands.UndoVersion():
            return undoing.undo_version(state, request)
        case commands.CancelUndo():
            return undoing.cancel_undo(state, request)
        case _:
            assert_never(request)
