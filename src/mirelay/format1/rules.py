"""Frozen. The events of each format 1 command. Its leader had checked the types of the fields."""

import json
from types import SimpleNamespace

from blake3 import blake3
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

from mirelay.format1 import settlement
from mirelay.format1.settlement import Events, close_turn, emit_event, emit_transfer
from mirelay.format1.state import Json, State, Turn

_WITHDRAWAL_TEXTS = {
    "stopped": "The holder stopped before submitting.",
    "self_check": "The holder withdrew because the turn failed her self-check.",
    "out_of_time": "The holder withdrew because too little time was left to train.",
}
_REQUEST_DEFAULTS: Json = json.loads("""{"max_deposit": null, "client_version": 1,
    "cause": "stopped", "evidence": "", "loss_micros": null, "explanation": "", "origin": "new"}""")
_PARAMETER_DEFAULTS: Json = json.loads("""{"centibits_per_parameter": 225, "deposit": 400,
    "max_reward": 100, "withdrawal_fee": 10, "expiry_fee": 100, "challenge_bond": 100,
    "min_client_version": 1, "max_audit_backlog": 5, "call_count": 3, "standby_policy": "always",
    "standby_fee": 20, "is_streaming_enabled": true, "is_following_enabled": true,
    "is_provisional_start_enabled": true, "are_calls_timed": true}""")


class _RefusalError(Exception):
    """Its arguments are the code and the message."""


def _require(condition: object, message: str, code: str = "state_conflict") -> None:
    if not condition:
        raise _RefusalError(code, message)


def has_valid_signature(message: Json, network_id: str, purpose: str) -> bool:
    data = f"mirelay/1\n{purpose}\n{network_id}\n{message['payload']}".encode()
    key = Ed25519PublicKey.from_public_bytes(bytes.fromhex(message["signer"]))
    try:
        key.verify(bytes.fromhex(message["signature"]), data)
    except InvalidSignature:
        return False
    return bool(message["format_version"] == 1)


def decide_command(state: State, command: Json) -> Events:
    request_id = None
    try:
        if command["type"] != "signed":
            return _LeaderRules(state, "", command).decide()
        request_id = blake3((command["signer"] + command["payload"]).encode()).hexdigest()
        if isinstance(receipt := state.receipts.get(request_id), dict):
            return [receipt]
        text = f"Request {request_id} was already applied at ledger index {receipt}."
        _require(receipt is None, text, "request_replayed")
        request = _REQUEST_DEFAULTS | json.loads(command["payload"])
        text = "Invalid message: Object missing required field `type`"
        _require("type" in request, text, "malformed_request")
        (rules,) = (item for item in _SIGNER_RULES if request["type"] in vars(item))
        events = rules(state, command["signer"], request).decide()
        return emit_event("request_applied", request_id=request_id) + events
    except _RefusalError as error:
        code, message = error.args
        return emit_event("command_refused", request_id=request_id, code=code, message=message)


class _Rules:
    """A subclass has one method for each command of its signer, named like the command's type."""

    def __init__(self, state: State, signer: str, command: Json) -> None:
        self.state, self.signer, self.command = state, signer, SimpleNamespace(**command)

    def decide(self) -> Events:
        self._authorize_signer()
        return list(getattr(self, self.command.type)(self.state, self.command))

    def _authorize_signer(self) -> None:
        """The leader's own commands have no signer."""

    def _get_turn(self) -> Turn:
        turn_id = self.command.turn_id
        _require(
            0 < turn_id <= len(self.state.turns), f"Turn {turn_id} does not exist.", "not_found"
        )
        return self.state.turns[int(turn_id) - 1]

    def _get_open_turn(self, expected: str) -> Turn:
        turn = self._get_turn()
        prefix = f"Turn {turn.turn_id} is"
        if closed := turn.closed:
            text = f"{prefix} closed as {closed['outcome']}: {closed['explanation']}"
            raise _RefusalError("turn_closed", text)
        _require(turn.state == expected, f"{prefix} in state {turn.state}, expected {expected}.")
        return turn

    def _require_account(self, account_id: str) -> None:
        text = f"Account {account_id} is not registered. Redeem a voucher first."
        _require(account_id in self.state.account_turns, text, "unknown_account")

    def _require_ticket(self, account_id: str) -> None:
        text = f"Account {account_id} has no ticket."
        _require(account_id in self.state.tickets, text, "not_queued")

    def _require_open_network(self) -> None:
        if closure := self.state.closure:
            text = f"The network is closed, and its credits can be withdrawn: {closure[1]}"
            raise _RefusalError("network_closed", text)

    def _require_deposit(self, account_id: str, limit: int) -> None:
        deposit, amount = (
            self.state.parameters["deposit"],
            self.state.get_spendable_amount(account_id),
        )
        text = f"The deposit is now {deposit}, and the account agreed to max_deposit={limit}. "
        text += "Join the queue again to agree. A ticket keeps its position."
        _require(deposit <= limit, text, "deposit_not_agreed")
        text = f"A ticket needs {deposit} credits for the deposit, and the account has {amount}."
        _require(amount >= deposit, text, "insufficient_funds")

    def _fund_account(self, account: str, amount: int) -> Events:
        funded, limit = -self.state.balances["external"], 2**53 - 1
        text = f"Adding {amount} to the {funded} funded credits exceeds the limit {limit}."
        _require(funded + amount <= limit, text)
        return emit_transfer("external", account, amount)

    def _close_superseded_turn(self, turn: Turn, code: str, finding: str) -> Events:
        text = f"Another turn became version {turn.parent_version + 1}. {finding}"
        return close_turn(self.state, turn, "superseded", code, text)


class _LeaderRules(_Rules):
    def create_network(self, state: State, command: SimpleNamespace) -> Events:
        raise _RefusalError("state_conflict", "The network already exists.")

    def assign_turn(self, state: State, command: SimpleNamespace) -> Events:
        account_id, parameters, pending = command.account_id, state.parameters, state.pending_turns
        pool, reward = state.balances["reward_pool"], parameters["max_reward"]
        self._require_ticket(account_id)
        self._require_deposit(account_id, state.agreed_deposits[account_id])
        _require(state.closure is None, "The network is closed.")
        _require(state.pause_reason is None, str(state.pause_reason))
        text = f"The reward pool has {pool} credits, and a turn reserves {reward}."
        _require(pool >= reward, text)
        count = sum(turn.state == "accepted" and not turn.audit for turn in state.open_turns)
        text = f"{count} accepted turns await their audit."
        _require(count < parameters["max_audit_backlog"], text)
        if pending:
            has_capacity = len(pending) == 1 and parameters["standby_policy"] != "never"
            text = f"Turn {pending[0].turn_id} is in progress."
            _require(has_capacity and pending[0].state != "submitted", text)
        text = f"parent_version={command.parent_version} is not the head {state.head}."
        _require(command.parent_version == state.head, text)
        turn_id, deposit = len(state.turns) + 1, parameters["deposit"]
        sponsored = min(state.balances[f"sponsored:{account_id}"], deposit)
        carried_fee = min(state.owed_fees[account_id], pool - reward)
        events = emit_event(
            "turn_assigned",
            turn_id=turn_id,
            account_id=account_id,
            parent_version=state.head,
            parent_hash=state.versions[-1][0],
            deposit=deposit,
            sponsored_deposit=sponsored,
            is_standby=bool(pending),
            deadline_ms=state.time_ms + parameters["turn_timeout_ms"],
            carried_fee=carried_fee,
        )
        events += emit_transfer(f"sponsored:{account_id}", f"deposit:{turn_id}", sponsored)
        events += emit_transfer(account_id, f"deposit:{turn_id}", deposit - sponsored)
        return events + emit_transfer("reward_pool", f"reserved:{turn_id}", reward + carried_fee)

    def expire_turn(self, state: State, command: SimpleNamespace) -> Events:
        turn = self._get_open_turn("training")
        text = f"Turn {turn.turn_id} was disrupted and can only be voided."
        _require(not turn.is_disrupted, text)
        fee = settlement.compute_expiry_fee(state, turn)
        return settlement.abandon_turn(state, turn, "lease_expired", command.explanation, fee)

    def void_turn(self, state: State, command: SimpleNamespace) -> Events:
        turn = self._get_turn()
        text = f"Turn {turn.turn_id} is {turn.state} and cannot be voided."
        _require(turn in state.unfinished_turns, text)
        return close_turn(state, turn, "voided", "network_fault", command.explanation)

    def record_disruption(self, state: State, command: SimpleNamespace) -> Events:
        return emit_event("turn_disrupted", turn_id=self._get_open_turn("training").turn_id)

    def record_cold_start(self, state: State, command: SimpleNamespace) -> Events:
        return [] if state.are_payouts_held else emit_event("payout_hold_changed", is_held=True)

    def resolve_commitment(self, state: State, command: SimpleNamespace) -> Events:
        turn = self._get_open_turn("training")
        text = f"Turn {turn.turn_id} has role={turn.role} and committed_hash={turn.committed_hash}"
        _require(turn.is_awaiting_draw, f"{text}, expected a superseded turn with a commitment.")
        if not command.is_spot_checked:
            return self._close_superseded_turn(turn, "not_checked", "No spot check was drawn.")
        deadline_ms = state.time_ms + turn.terms["turn_timeout_ms"]
        return settlement.change_role(turn, "spot_check", deadline_ms, turn.standby_fee)

    def requeue_ticket(self, state: State, command: SimpleNamespace) -> Events:
        self._require_ticket(command.account_id)
        return settlement.issue_ticket(command.account_id, state.last_ticket_number + 1)


class _ContributorRules(_Rules):
    def redeem_voucher(self, state: State, request: SimpleNamespace) -> Events:
        signer, voucher = request.voucher["signer"], json.loads(request.voucher["payload"])
        text = f"The voucher's signer {signer} is not this network's operator."
        _require(signer == state.operator_key, text, "unauthorized")
        is_valid = has_valid_signature(request.voucher, state.network_id, "voucher")
        text = f"The voucher signature is not valid for signer {signer} on network"
        _require(is_valid, f"{text} {state.network_id}.", "invalid_signature")
        text = f"Voucher {voucher['serial']} was already redeemed."
        _require(voucher["serial"] not in state.serials, text, "voucher_redeemed")
        account = f"sponsored:{self.signer}" if voucher.get("is_sponsored") else self.signer
        events = emit_event("voucher_redeemed", account_id=self.signer, serial=voucher["serial"])
        return events + self._fund_account(account, voucher["amount"])

    def join_queue(self, state: State, request: SimpleNamespace) -> Events:
        account_id, minimum = self.signer, state.parameters["min_client_version"]
        self._require_open_network()
        self._require_included_account()
        text = f"This client has client_version={request.client_version}, and the network requires "
        text += f"min_client_version={minimum}. Upgrade Mirelay. A ticket keeps its position."
        _require(request.client_version >= minimum, text, "client_outdated")
        limit = request.max_deposit or state.parameters["deposit"]
        events = []
        if state.agreed_deposits.get(account_id) != limit:
            events += emit_event("deposit_agreed", account_id=account_id, max_deposit=limit)
        if account_id not in state.tickets:
            events += settlement.issue_ticket(account_id, state.last_ticket_number + 1)
        has_turn = any(turn.account_id == account_id for turn in state.unfinished_turns)
        text = f"Account {account_id} already has a ticket or a turn in progress."
        _require(events and not has_turn, text, "already_queued")
        self._require_deposit(account_id, limit)
        return events

    def leave_queue(self, state: State, request: SimpleNamespace) -> Events:
        self._require_ticket(self.signer)
        return emit_event("ticket_cancelled", account_id=self.signer)

    def submit_turn(self, state: State, request: SimpleNamespace) -> Events:
        turn, result = self._get_timely_turn(), request.weights_hash
        text = f"Turn {turn.turn_id} has role={turn.role}. Send commit_result instead."
        _require(turn.role in ("holder", "spot_check"), text)
        text = f"Turn {turn.turn_id} is committed to {turn.committed_hash}, but weights_hash="
        _require(turn.committed_hash in (None, result), f"{text}{result}.", "hash_mismatch")
        size_bytes = sum(segment["size_bytes"] for segment in request.segments)
        max_bytes = turn.terms["max_upload_bytes"]
        text = f"The segments have {size_bytes} bytes; max_upload_bytes={max_bytes}."
        _require(size_bytes <= max_bytes, text, "request_too_large")
        fields = {"segments": request.segments, "weights_hash": result}
        return emit_event("turn_submitted", turn_id=turn.turn_id, **fields)

    def commit_result(self, state: State, request: SimpleNamespace) -> Events:
        turn = self._get_timely_turn()
        text = f"Turn {turn.turn_id} is already committed to {turn.committed_hash}."
        _require(turn.committed_hash is None, text)
        deadline_ms = turn.deadline_ms
        if turn.role == "standby":
            holder_turn = state.pending_turns[0]
            deadline_ms = max(deadline_ms, holder_turn.deadline_ms)
            deadline_ms += holder_turn.terms["gate_timeout_ms"] + turn.slack_ms
        fields = {"weights_hash": request.weights_hash, "deadline_ms": deadline_ms}
        return emit_event("result_committed", turn_id=turn.turn_id, **fields)

    def withdraw_turn(self, state: State, request: SimpleNamespace) -> Events:
        turn, cause = self._get_own_turn(), _WITHDRAWAL_TEXTS[request.cause]
        _require(not turn.is_awaiting_draw, f"Turn {turn.turn_id} awaits the draw of a spot check.")
        if turn.is_disrupted and (turn.is_superseded or request.cause == "out_of_time"):
            text = f"{cause} A network fault overlapped the turn."
            return close_turn(state, turn, "voided", "network_fault", text)
        fee = settlement.compute_withdrawal_fee(state, turn)
        return settlement.abandon_turn(state, turn, "withdrawn", cause, fee)

    def withdraw_credits(self, state: State, request: SimpleNamespace) -> Events:
        fields = {"amount": request.amount, "payout_reference": request.payout_reference}
        events = emit_event("credits_withdrawn", account_id=self.signer, **fields)
        return events + self._spend_free_credits("withdrawn", request.amount)

    def open_challenge(self, state: State, request: SimpleNamespace) -> Events:
        self._require_included_account()
        turn, count = self._get_open_turn("accepted"), len(state.challenges)
        text = f"Turn {turn.turn_id} had window_end_ms={turn.window_end_ms}; it is now"
        _require(state.time_ms < turn.window_end_ms, f"{text} {state.time_ms}.", "window_closed")
        bond, challenge_id = (
            state.parameters["challenge_bond"] << count,
            state.last_challenge_id + 1,
        )
        text = f"The bond is {bond} with {count} challenges open, and max_bond={request.max_bond}."
        _require(bond <= request.max_bond, text, "insufficient_funds")
        challenge = {"challenge_id": challenge_id, "turn_id": turn.turn_id, "bond": bond}
        challenge |= {"account_id": self.signer, "evidence": request.evidence}
        events = emit_event("challenge_opened", challenge=challenge)
        return events + self._spend_free_credits(f"bond:{challenge_id}", bond)

    def _authorize_signer(self) -> None:
        if self.command.type != "redeem_voucher":
            self._require_account(self.signer)

    def _require_included_account(self) -> None:
        reason = self.state.exclusions.get(self.signer)
        text = f"The operator excluded account {self.signer}, whose own credits can be withdrawn"
        _require(reason is None, f"{text}: {reason}", "account_excluded")

    def _get_own_turn(self) -> Turn:
        text = f"Turn {self.command.turn_id} does not belong to account {self.signer}."
        _require(self._get_turn().account_id == self.signer, text, "unauthorized")
        return self._get_open_turn("training")

    def _get_timely_turn(self) -> Turn:
        turn, time_ms = self._get_own_turn(), self.state.time_ms
        text = f"Turn {turn.turn_id} had deadline_ms={turn.deadline_ms}; it is now {time_ms}."
        _require(time_ms <= turn.deadline_ms, text, "deadline_passed")
        return turn

    def _spend_free_credits(self, destination: str, amount: int) -> Events:
        state, account_id, cover = self.state, self.signer, 0
        if account_id in state.tickets:
            cover = min(state.parameters["deposit"], state.agreed_deposits[account_id])
        uncovered = state.get_spendable_amount(account_id) - cover
        free = max(min(state.balances[account_id], uncovered), 0)
        text = f"The request needs {amount} credits and {free} are free. Sponsored credits and "
        text += f"the {cover} credits that cover a queue ticket are not free."
        _require(amount <= free, text, "insufficient_funds")
        return emit_transfer(account_id, destination, amount)


class _ValidatorRules(_Rules):
    def report_gate(self, state: State, report: SimpleNamespace) -> Events:
        turn, text = self._get_open_turn("submitted"), report.explanation
        if report.decision == "reject":
            text = f"The spot check failed. {text}" if turn.role == "spot_check" else text
            return close_turn(state, turn, "rejected", report.reason_code, text, turn.deposit)
        if turn.role == "spot_check":
            text = f"The spot check found no fault. {text}"
            return self._close_superseded_turn(turn, "spot_checked", text)
        if report.decision == "inconclusive":
            return self._close_inconclusive_turn(state, turn, text)
        events = settlement.accept_version(
            state,
            text,
            weights_hash=turn.weights_hash,
            turn_id=turn.turn_id,
            window_end_ms=state.time_ms + turn.terms["window_ms"],
            validator_index=self._index,
            effect_micros=report.effect_micros,
        )
        for standby in state.pending_turns[1:]:
            duration_ms = standby.terms["turn_duration_ms"]
            standby_ms = min(state.time_ms - standby.assigned_ms, duration_ms)
            fee = standby.terms["standby_fee"] * standby_ms // duration_ms
            deadline_ms = state.time_ms + standby.slack_ms // 2
            events += settlement.change_role(standby, "superseded", deadline_ms, fee)
        return events

    def report_audit(self, state: State, report: SimpleNamespace) -> Events:
        turn = self._get_open_turn("accepted")
        _require(turn.audit is None, f"Turn {turn.turn_id} is already audited.")
        if report.is_harmful:
            return settlement.overturn_turn(state, turn, "audit_harm", report.explanation, None)
        reference, max_reward = turn.terms["reference_effect_micros"], turn.terms["max_reward"]
        effects = sorted(state.effects_micros or [reference])
        quartile = effects[(len(effects) - 1) // 4]
        full_pay_effect = max(min(3 * quartile // 4, reference // 4), reference // 32, 1)
        reward = min(max(max_reward * report.effect_micros // full_pay_effect, 0), max_reward)
        audit = {key: vars(report)[key] for key in ("effect_micros", "explanation", "loss_micros")}
        audit |= {"validator_index": self._index, "reward": reward}
        return emit_event("turn_audited", turn_id=turn.turn_id, audit=audit)

    def report_challenge(self, state: State, report: SimpleNamespace) -> Events:
        name = f"Challenge {report.challenge_id}"
        _require(report.challenge_id in state.challenges, f"{name} is not open.")
        challenge = state.challenges[report.challenge_id]
        if not report.is_upheld:
            return settlement.close_challenge(challenge, False, report.explanation)
        turn, account_id = state.turns[challenge["turn_id"] - 1], challenge["account_id"]
        text = f"{name} was upheld. {report.explanation}"
        sponsored = min(turn.deposit // 2, turn.sponsored_deposit)
        events = settlement.overturn_turn(state, turn, "challenge_upheld", text, challenge)
        events += emit_transfer("forfeited_pool", f"sponsored:{account_id}", sponsored)
        return events + emit_transfer("forfeited_pool", account_id, turn.deposit // 2 - sponsored)

    def _authorize_signer(self) -> None:
        for (role, index), member in self.state.members.items():
            if role == "validator" and member["public_key"] == self.signer:
                self._index = index
                return
        raise _RefusalError("unauthorized", f"Signer {self.signer} is not a validator.")

    def _close_inconclusive_turn(self, state: State, turn: Turn, finding: str) -> Events:
        text = f"The gate was inconclusive, so the turn counts as withdrawn. {finding}"
        fee = settlement.compute_withdrawal_fee(state, turn)
        events = settlement.abandon_turn(state, turn, "inconclusive", text, fee)
        window = [*state.verdicts[-31:], turn.account_id]
        ids = list(filter(None, window))
        if len(ids) >= 16 and len(set(ids)) >= 3 and state.pause_reason is None:
            text = f"The model appears to have converged: {len(ids)} of the last {len(window)} "
            text += f"verdicts, on turns of {len(set(ids))} accounts, were inconclusive."
            events += emit_event("pause_changed", is_paused=True, explanation=text)
        return events


class _OperatorRules(_Rules):
    def fund_pool(self, state: State, request: SimpleNamespace) -> Events:
        self._require_open_network()
        return self._fund_account("reward_pool", request.amount)

    def set_paused(self, state: State, request: SimpleNamespace) -> Events:
        self._require_open_network()
        action = "paused" if request.is_paused else "resumed"
        request.explanation = f"The operator {action} the network. {request.explanation}".strip()
        return self._copy_fields("pause_changed", "is_paused", "explanation")

    def change_parameters(self, state: State, request: SimpleNamespace) -> Events:
        self._require_open_network()
        revision, request.parameters = state.revision + 1, _PARAMETER_DEFAULTS | request.parameters
        text = f"The next revision of the parameters is {revision}, got {request.revision}."
        _require(request.revision == revision, text)
        for name in ("centibits_per_parameter", "reference_effect_micros"):
            text = f"{name}={state.parameters[name]} is part of the calibration, and cannot change."
            _require(request.parameters[name] == state.parameters[name], text)
        return self._copy_fields("parameters_changed", "revision", "parameters", "explanation")

    def set_excluded(self, state: State, request: SimpleNamespace) -> Events:
        self._require_account(account_id := request.account_id)
        text = f"Account {account_id} is not excluded."
        _require(request.is_excluded or account_id in state.exclusions, text)
        events = self._copy_fields("exclusion_changed", "account_id", "is_excluded", "explanation")
        if account_id in state.tickets:
            events += self._copy_fields("ticket_cancelled", "account_id")
        return events

    def close_network(self, state: State, request: SimpleNamespace) -> Events:
        self._require_open_network()
        events, text = [], "The operator closed the network."
        for turn in state.unfinished_turns:
            events += close_turn(state, turn, "voided", "network_closed", text)
        return events + self._copy_fields("network_closed", "explanation")

    def record_payouts(self, state: State, request: SimpleNamespace) -> Events:
        number, count = request.batch["number"], request.batch["withdrawal_count"]
        minimum, maximum = state.covered_count, state.withdrawal_count
        text = f"Expected payout batch {state.batch_count + 1} with a withdrawal_count from "
        text += f"{minimum} to {maximum}, got batch {number} with {count}."
        _require(number == state.batch_count + 1 and minimum <= count <= maximum, text)
        events = self._copy_fields("payouts_recorded", "batch")
        if not state.are_payouts_held or request.origin == "archived":
            return events
        text = "The replicas have resumed after a restore or a reboot of their majority, so batch "
        text += f"{number} may have been exported already."
        _require(request.origin != "new", text, "payouts_held")
        return emit_event("payout_hold_changed", is_held=False) + events

    def rotate_secret(self, state: State, request: SimpleNamespace) -> Events:
        text = f"The network has already used the secret dataset {request.secret_data_hash}."
        _require(request.secret_data_hash not in state.secret_hashes, text)
        return self._copy_fields("secret_rotated", "secret_data_hash")

    def replace_member(self, state: State, request: SimpleNamespace) -> Events:
        member = {"url": None, "internal_url": None} | request.member
        role, index = member["role"], member["index"]
        _require((role, index) in state.members, f"There is no {role} {index}.", "not_found")
        expected = state.members[role, index]["generation"] + 1
        text = f"The next generation of {role} {index} is {expected}, got {member['generation']}."
        _require(member["generation"] == expected, text)
        has_urls = role != "replica" or (member["url"] and member["internal_url"])
        _require(has_urls, "A replica needs url and internal_url.", "malformed_request")
        return emit_event("member_replaced", member=member)

    def revert_version(self, state: State, request: SimpleNamespace) -> Events:
        text = f"Version {request.version} is not a turn in the lineage of head {state.head}."
        _require(request.version > 0 and state.is_in_lineage(request.version), text)
        return settlement.restore_version(state, request.version - 1, request.explanation)

    def _authorize_signer(self) -> None:
        text = f"Signer {self.signer} is not the operator."
        _require(self.signer == self.state.operator_key, text, "unauthorized")

    def _copy_fields(self, event_type: str, *names: str) -> Events:
        return emit_event(event_type, **{name: getattr(self.command, name) for name in names})


_SIGNER_RULES = (_ContributorRules, _ValidatorRules, _OperatorRules)
