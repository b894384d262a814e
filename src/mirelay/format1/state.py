"""Frozen. The part of a format 1 ledger's state that its rules read."""

from collections import Counter
from dataclasses import dataclass
from typing import Any

Json = dict[str, Any]


@dataclass(slots=True)
class Turn:
    turn_id: int
    account_id: str
    parent_version: int
    deposit: int
    sponsored_deposit: int
    carried_fee: int
    deadline_ms: int
    terms: Json  # The parameters at assignment.
    ticket_number: int
    assigned_ms: int
    role_started_ms: int
    role: str
    state: str = "training"
    standby_fee: int = 0
    committed_hash: str | None = None
    is_disrupted: bool = False
    submitted_ms: int | None = None
    weights_hash: str | None = None
    version: int = 0
    window_end_ms: int = 0
    audit: Json | None = None
    closed: Json | None = None  # The `turn_closed` event.

    @property
    def is_superseded(self) -> bool:
        return self.role in ("superseded", "spot_check")

    @property
    def is_awaiting_draw(self) -> bool:
        return self.role == "superseded" and self.committed_hash is not None

    @property
    def slack_ms(self) -> int:
        return int(self.terms["turn_timeout_ms"] - self.terms["turn_duration_ms"])


class State:
    def __init__(self, network_id: str, genesis: Json) -> None:
        self.network_id, self.operator_key = network_id, genesis["operator_key"]
        self.parameters: Json = genesis["parameters"]
        self.members = {(item["role"], item["index"]): item for item in genesis["members"]}
        self.secret_hashes = {genesis["task"]["secret_data_hash"]}
        # For each version: its weights' hash, and the first version that had those weights.
        self.versions: list[tuple[str, int]] = [(genesis["weights_hash"], 0)]
        self.time_ms = self.revision = self.last_ticket_number = self.last_challenge_id = 0
        self.withdrawal_count = self.batch_count = self.covered_count = 0
        self.are_payouts_held = False
        self.pause_reason: str | None = None
        self.closure: tuple[int, str] | None = None  # Time and explanation.
        self.balances: Counter[str] = Counter()
        self.owed_fees: Counter[str] = Counter()
        self.exclusions: dict[str, str] = {}
        self.serials: set[str] = set()
        self.agreed_deposits: dict[str, int] = {}
        self.tickets: dict[str, int] = {}
        self.turns: list[Turn] = []
        self.open_turns: list[Turn] = []
        self.account_turns: dict[str, list[Turn]] = {}
        self.challenges: dict[int, Json] = {}
        self.effects_micros: list[int] = []
        self.verdicts: list[str | None] = []  # The account of each inconclusive one.
        self.receipts: dict[str, int | Json] = {}  # An index, or a `command_refused` event.

    @property
    def head(self) -> int:
        return len(self.versions) - 1

    @property
    def unfinished_turns(self) -> list[Turn]:
        return [turn for turn in self.open_turns if turn.state != "accepted"]

    @property
    def pending_turns(self) -> list[Turn]:
        return [turn for turn in self.unfinished_turns if not turn.is_superseded]

    def get_spendable_amount(self, account_id: str) -> int:
        return self.balances[account_id] + self.balances[f"sponsored:{account_id}"]

    def list_challenges(self, turn: Turn) -> list[Json]:
        return [item for item in self.challenges.values() if item["turn_id"] == turn.turn_id]

    def is_in_lineage(self, version: int) -> bool:
        current = self.versions[-1][1]
        while current > version:
            current = self.versions[current - 1][1]
        return current == version

    def apply_event(self, event: Json, index: int) -> None:
        account_id = event.get("account_id", "")
        match event["type"]:
            case "transfer":
                source, amount = event["source"], event["amount"]
                if amount <= 0 or (source != "external" and self.balances[source] < amount):
                    raise ValueError(f"Cannot apply {event}.")
                self.balances.update({source: -amount, event["destination"]: amount})
            case "request_applied":
                self.receipts[event["request_id"]] = index
            case "command_refused":
                self.receipts.setdefault(event["request_id"], event)
            case "member_replaced":
                self.members[event["member"]["role"], event["member"]["index"]] = event["member"]
            case "pause_changed" if event["is_paused"]:
                self.pause_reason = event["explanation"]
            case "pause_changed":
                self.pause_reason, self.verdicts = None, []
            case "parameters_changed":
                self.parameters, self.revision = event["parameters"], event["revision"]
            case "exclusion_changed" if event["is_excluded"]:
                self.exclusions[account_id] = event["explanation"]
            case "exclusion_changed":
                del self.exclusions[account_id]
            case "network_closed":
                self.closure, self.tickets = (self.time_ms, event["explanation"]), {}
            case "payouts_recorded":
                self.batch_count += 1
                self.covered_count = event["batch"]["withdrawal_count"]
            case "payout_hold_changed":
                self.are_payouts_held = event["is_held"]
            case "deposit_agreed":
                self.agreed_deposits[account_id] = event["max_deposit"]
            case "secret_rotated":
                self.secret_hashes.add(event["secret_data_hash"])
            case "voucher_redeemed":
                self.account_turns.setdefault(account_id, [])
                self.serials.add(event["serial"])
            case "credits_withdrawn":
                self.withdrawal_count += 1
            case "ticket_issued":
                self.tickets[account_id] = event["ticket"]["number"]
                self.last_ticket_number = max(self.last_ticket_number, self.tickets[account_id])
            case "ticket_cancelled":
                del self.tickets[account_id]
            case "challenge_opened":
                self.last_challenge_id += 1
                self.challenges[self.last_challenge_id] = event["challenge"]
            case "challenge_closed":
                del self.challenges[event["challenge_id"]]
            case "turn_assigned":
                self._open_turn(event, account_id)
            case "version_accepted" if event["turn_id"] is None:
                self.versions.append((event["weights_hash"], event["restored_version"]))
            case _:
                self._update_turn(self.turns[event["turn_id"] - 1], event)

    def _open_turn(self, event: Json, account_id: str) -> None:
        turn = Turn(
            **{name: event[name] for name in event.keys() - {"type", "parent_hash", "is_standby"}},
            terms=self.parameters,
            ticket_number=self.tickets.pop(account_id),
            assigned_ms=self.time_ms,
            role_started_ms=self.time_ms,
            role="standby" if event["is_standby"] else "holder",
        )
        for turns in (self.turns, self.open_turns, self.account_turns[account_id]):
            turns.append(turn)
        self.owed_fees[account_id] -= turn.carried_fee

    def _update_turn(self, turn: Turn, event: Json) -> None:
        turn.deadline_ms = event.get("deadline_ms", turn.deadline_ms)
        match event["type"]:
            case "role_changed":
                turn.role, turn.standby_fee = event["role"], event["standby_fee"]
                turn.role_started_ms = self.time_ms
                turn.is_disrupted &= turn.role != "spot_check"
            case "result_committed":
                turn.committed_hash = event["weights_hash"]
            case "turn_disrupted":
                turn.is_disrupted = True
            case "turn_submitted":
                turn.state, turn.submitted_ms = "submitted", self.time_ms
                turn.weights_hash = event["weights_hash"]
            case "version_accepted":
                turn.state, turn.version = "accepted", event["version"]
                turn.window_end_ms = event["window_end_ms"]
                self.versions.append((event["weights_hash"], turn.version))
                self.verdicts = [*self.verdicts[-31:], None]
            case "turn_audited":
                turn.audit = event["audit"]
            case "turn_closed":
                self.open_turns.remove(turn)
                turn.state, turn.closed = "closed", event
                self.owed_fees[turn.account_id] += event["owed_fee"]
                if event["outcome"] == "paid" and turn.audit:
                    self.effects_micros = [*self.effects_micros[-31:], turn.audit["effect_micros"]]
                if (event["outcome"], event["reason_code"]) == ("abandoned", "inconclusive"):
                    self.verdicts = [*self.verdicts[-31:], turn.account_id]
