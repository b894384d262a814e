"""Checks a ledger against the promises and the manual. It imports nothing from Mirelay.

The name of a check starts with the number of its promise in docs/promises.md, if it has one.
"""

import functools
import json
from collections import Counter, defaultdict
from collections.abc import Set
from typing import Any

from blake3 import blake3
from nacl.exceptions import BadSignatureError
from nacl.signing import VerifyKey

Json = dict[str, Any]

_NEXT_RELEASE_REWARD = 1  # For any positive score.


def compute_request_id(message: Json) -> str:
    return blake3((message["signer"] + message["payload"]).encode()).hexdigest()


def encode_signed_bytes(purpose: str, network_id: str, message: Json) -> bytes:
    scope = " ".join(filter(None, (network_id, message.get("checkpoint"))))
    return f"mirelay/1\n{purpose}\n{scope}\n{message['payload']}".encode()


@functools.cache
def _verify_signature(signer: str, content: bytes, signature: str) -> bool:
    try:
        return bool(VerifyKey(bytes.fromhex(signer)).verify(content, bytes.fromhex(signature)))
    except BadSignatureError:
        return False


class LedgerChecker:
    """Replays the events, and derives every transfer from them and from the signed requests."""

    def __init__(
        self, entries: list[Json], scripted_ids: Set[str], labels: dict[int, Json]
    ) -> None:
        """Accounts outside `scripted_ids` are honest. `labels` describes scripted turns by id."""
        self.check_counts: Counter[str] = Counter()
        self.coverage: Counter[str] = Counter()
        self.violations: dict[str, list[str]] = defaultdict(list)
        self.scripted_ids = scripted_ids
        self._labels = labels
        self._entries = entries
        genesis = entries[0]["events"][0]["genesis"]
        self._keys = defaultdict(set, operator={genesis["operator_key"]})  # By role.
        for member in genesis["members"]:
            self._keys[member["role"]].add(member["public_key"])
        self._terms = genesis["parameters"] | {"is_next_release": False}
        calibration = json.loads(genesis["task"]["calibration_json"])
        # The gate and the label both estimate the rise from a sample.
        self._max_loss_rise = 2 * calibration["refusal_limits"]["overall"]
        self._weights_hashes = [genesis["weights_hash"]]
        self._lineages: list[frozenset[int]] = [frozenset()]  # The turn ids in each version.
        self._public_hashes = {genesis["weights"]["hash"]}
        self._amounts: Counter[str] = Counter()
        self._expected_transfers: Counter[tuple[str, str]] = Counter()  # Of the current entry.
        self._turns: dict[int, Json] = {}
        self._challenges: dict[int, Json] = {}
        self._pending_ids: list[int] = []
        self._upheld_ids: set[int] = set()  # Of turns.
        self._applied_indexes: dict[str, int] = {}
        self._redeemed_serials: set[str] = set()
        self._last_dropout_index = 0
        self._refusals: list[tuple[int, str]] = []  # Since the last acceptance, with the account.
        self._refusal_counts: Counter[str] = Counter()  # Consecutive ones, by account.
        self._verdicts: list[tuple[int, str | None]] = []  # With the account of a counted refusal.

    def _check(self, name: str, condition: object, detail: object) -> None:
        self.check_counts[name] += 1
        if not condition:
            self.violations[name].append(str(detail)[:600])

    def _is_signed(self, purpose: str, message: Json, role: str | None = None) -> bool:
        content = encode_signed_bytes(purpose, self._entries[0]["hash"], message)
        has_role = role is None or message["signer"] in self._keys[role]
        return has_role and _verify_signature(message["signer"], content, message["signature"])

    def _check_entry(self, index: int, entry: Json) -> None:
        body = {key: value for key, value in entry.items() if key != "hash"}
        text = json.dumps(body, sort_keys=True, separators=(",", ":"), ensure_ascii=False)
        previous_hash = self._entries[index - 2]["hash"] if index > 1 else "0" * 64
        actual = (entry["index"], entry["previous_hash"], entry["hash"])
        expected = (index, previous_hash, blake3(text.encode()).hexdigest())
        self._check("hash chain", actual == expected, index)
        signed_commands = [item for item in entry["commands"] if item["type"] == "signed"]
        messages = {compute_request_id(item): item for item in signed_commands}
        transfers, self._expected_transfers = Counter(), Counter()
        for event in entry["events"]:
            self.coverage[f"event {event['type']}"] += 1
            if event["type"] == "transfer":
                transfers[event["source"], event["destination"]] += event["amount"]
                self._apply_transfer(event)
            elif event["type"] == "request_applied":
                self._apply_request(event["request_id"], messages.get(event["request_id"]), index)
            else:
                self._apply_event(event, entry)
        is_equal = transfers == self._expected_transfers
        self._check("5: every transfer has a cause", is_equal, (index, self._expected_transfers))
        if any(event.get("restored_version") is not None for event in entry["events"]):
            older = [n for n in self._pending_ids if self._turns[n]["assigned_index"] < index]
            self._check("2: a revert voids the pipeline", not older, index)
        is_undone = self._lineages[-1].isdisjoint(self._upheld_ids)
        is_undone &= all(self._turns[n].get("outcome") == "overturned" for n in self._upheld_ids)
        self._check("4: an upheld challenge undoes its turn", is_undone, index)

    def _apply_transfer(self, event: Json) -> None:
        self._amounts[event["source"]] -= event["amount"]
        self._amounts[event["destination"]] += event["amount"]
        is_covered = event["source"] == "external" or self._amounts[event["source"]] >= 0
        self._check("5: no negative term", is_covered and event["amount"] > 0, event)

    def _apply_request(self, request_id: str, message: Json | None, index: int) -> None:
        is_new = message is not None and request_id not in self._applied_indexes
        self._check("a request applies once", is_new, request_id)
        if not is_new:
            return
        self._applied_indexes[request_id] = index
        request, signer, role = json.loads(message["payload"]), message["signer"], None
        match request["type"]:
            case "withdraw_credits":
                self._expected_transfers[signer, "withdrawn"] += request["amount"]
            case "fund_pool":
                role = "operator"
                self._expected_transfers["external", "reward_pool"] += request["amount"]
            case "accept_restore":
                role = "operator"
            case "redeem_voucher":
                voucher = json.loads(request["voucher"]["payload"])
                is_valid = voucher["serial"] not in self._redeemed_serials
                is_valid &= self._is_signed("voucher", request["voucher"], "operator")
                self._redeemed_serials.add(voucher["serial"])
                self._expected_transfers["external", signer] += voucher["amount"] * is_valid
            case "refund_fee":
                role = "replica"
            case "report_gate" | "report_audit":
                role = "validator"
                self._turns[request["turn_id"]][request["type"]] = request
        self._check("signatures", self._is_signed("request", message, role), message)

    def _apply_event(self, event: Json, entry: Json) -> None:
        turn_id = event.get("turn_id") or event.get("challenge", {}).get("turn_id")
        turn = self._turns.get(turn_id, {})
        match event["type"]:
            case "rules_activated":
                self._terms = self._terms | {"is_next_release": True}
            case "parameters_changed":
                self._terms = self._terms | event["parameters"]
            case "turn_assigned":
                turn = {"terms": self._terms, "assigned_index": entry["index"]}
                turn |= self._labels.get(turn_id, {})
                self._turns[turn_id] = event | turn | {"challenge_count": 0}
                self._pending_ids.append(turn_id)
                transfers = self._expected_transfers
                transfers[event["account_id"], f"deposit:{turn_id}"] += self._terms["deposit"]
                transfers["reward_pool", f"reserved:{turn_id}"] += self._terms["max_reward"]
            case "role_changed":
                turn |= event | {"promoted_ms": entry["time_ms"]}
            case "turn_disrupted":
                turn["is_disrupted"] = True
            case "turn_submitted":
                is_holder = self._pending_ids[:1] == [turn_id] and "submission" not in turn
                is_timely = is_holder and entry["time_ms"] <= turn["deadline_ms"]
                self._check("2: only the holder submits, by the deadline", is_timely, event)
                turn["submission"] = event | {"time_ms": entry["time_ms"]}
            case "version_accepted":
                self._check_version(event, entry, turn)
            case "turn_closed":
                self._check_settlement(event, entry, turn)
            case "fee_refunded":
                is_valid = turn.pop("fee", 0) == event["amount"] and "submission" not in turn
                self._check("5: an abandoned turn pays its fee", is_valid, event)
                deposit, transfers = f"deposit:{turn_id}", self._expected_transfers
                transfers["forfeited_pool", deposit] += event["amount"]
                transfers[deposit, turn["account_id"]] += event["amount"]
            case _:
                self._apply_review_event(event, entry, turn)
        is_refused = event["type"] == "turn_refused"
        values = event["suspicion"]["finding"].get("values", {}) if is_refused else {}
        if "is_inconclusive" in values:
            turn["is_waived"] = True
        is_judged = "is_inconclusive" not in values or "is_near_limit" in values
        if turn and is_judged and event["type"] in ("version_accepted", "turn_refused"):
            self._record_verdict(turn, is_refused=is_refused)
        is_verdict = event["type"] in ("version_accepted", "turn_refused", "turn_closed")
        if is_verdict and turn_id in self._pending_ids:
            if len(self._pending_ids) >= self._terms["pipeline_depth"]:
                is_revert = event.get("reason_code") == "parent_reverted"
                verdict = "revert" if is_revert else event.get("outcome", event["type"])
                self.coverage[f"full pipeline: {verdict}"] += 1
            self._pending_ids.remove(turn_id)

    def _record_verdict(self, turn: Json, *, is_refused: bool) -> None:
        """Follow docs/stalls.md: many refusals of several accounts waive the minimum fee."""
        turn_id, account_id, counts = turn["turn_id"], turn["account_id"], self._refusal_counts
        counts[account_id] = counts[account_id] + 1 if is_refused else 0
        is_counted = 1 <= counts[account_id] <= 3
        self._verdicts.append((turn_id, account_id if is_counted else None))
        charged = [] if "is_waived" in turn else [(turn_id, account_id)]  # Unless inconclusive.
        refusals = self._refusals + charged if is_refused else []
        self._refusals = [(key, item) for key, item in refusals if key > turn_id - 512]
        totals = Counter(item for _, item in self._refusals)
        if sum(min(total, 6) for total in totals.values()) >= 12:
            turn["is_waived"] = True
        ids = [item for key, item in self._verdicts[-128:] if item and key > turn_id - 512]
        if is_counted and len(ids) >= 32 and len(set(ids)) >= 3:
            turn["is_waived"] = True

    def _apply_review_event(self, event: Json, entry: Json, turn: Json) -> None:
        transfers = self._expected_transfers
        match event["type"]:
            case "turn_refused" | "challenge_supported":
                turn[f"suspicion {event.get('challenge_id')}"] = event["suspicion"]
            case "confirmation_reported":
                suspicion = turn[f"suspicion {event['challenge_id']}"]
                is_other = event["validator_index"] != suspicion["validator_index"]
                is_old = entry["time_ms"] >= suspicion["time_ms"] + turn["terms"]["gate_timeout_ms"]
                self._check("another validator confirms", is_other or is_old, event)
                turn["is_confirmed"] = event["finding"] is not None
            case "challenge_opened":
                self._check("4: challenges are timely", entry["time_ms"] < turn["end_ms"], event)
                turn["challenge_count"] += 1
                item = self._challenges[event["challenge"]["challenge_id"]] = event["challenge"]
                transfers[item["account_id"], f"bond:{item['challenge_id']}"] += item["bond"]
            case "challenge_closed":
                self.coverage[f"challenge is_upheld={event['is_upheld']}"] += 1
                turn["challenge_count"] -= 1
                item = self._challenges[event["challenge_id"]]
                payee = "forfeited_pool" if event["is_upheld"] is False else item["account_id"]
                transfers[f"bond:{item['challenge_id']}", payee] += item["bond"]
                if event["is_upheld"]:
                    transfers["forfeited_pool", payee] += turn["terms"]["deposit"] // 2
                    self._upheld_ids.add(turn["turn_id"])

    def _check_version(self, event: Json, entry: Json, turn: Json) -> None:
        head = len(self._weights_hashes) - 1
        is_child = (event["parent_version"], event["version"]) == (head, head + 1)
        self._check("2: one child of the head", is_child, event)
        if turn:
            is_holder = self._pending_ids[:1] == [turn["turn_id"]] and "report_gate" in turn
            self._check(
                "2: trained on the head", is_holder and turn["parent_version"] == head, event
            )
            is_valid = turn.get("behavior") not in ("wrong_hash", "harm")
            is_valid &= turn.get("loss_rise", 0) <= self._max_loss_rise
            self._check("no invalid or harmful turn is accepted", is_valid, event)
            expected_hash = turn["submission"]["weights_hash"]
            self._public_hashes |= {blob["hash"] for blob in turn["submission"]["segments"]}
            turn["end_ms"] = entry["time_ms"] + turn["terms"]["window_ms"]
            turn["accepted_index"] = entry["index"]
            self._lineages.append(self._lineages[-1] | {turn["turn_id"]})
        else:
            expected_hash = self._weights_hashes[event["restored_version"]]
            self._lineages.append(self._lineages[event["restored_version"]])
        self._check("2: weights are those submitted", event["weights_hash"] == expected_hash, event)
        self.coverage["version" if turn else "revert"] += 1
        self._weights_hashes.append(event["weights_hash"])

    def _check_settlement(self, event: Json, entry: Json, turn: Json) -> None:
        self._check("4: a turn settles once", "outcome" not in turn, event)
        turn |= {"outcome": event["outcome"], "closed_index": entry["index"]}
        turn_id, account_id, terms = turn["turn_id"], turn["account_id"], turn["terms"]
        reward, forfeited, transfers = event["reward"], event["forfeited"], self._expected_transfers
        transfers[f"reserved:{turn_id}", account_id] += reward
        transfers[f"reserved:{turn_id}", "reward_pool"] += terms["max_reward"] - reward
        transfers[f"deposit:{turn_id}", "forfeited_pool"] += forfeited
        transfers[f"deposit:{turn_id}", account_id] += terms["deposit"] - forfeited
        is_honest = account_id not in self.scripted_ids
        author = "honest" if is_honest else turn.get("behavior", "scripted")
        self.coverage[f"{author} {event['outcome']}: {event['reason_code']}"] += 1
        if any(reason["code"] == "no_heartbeat" for reason in event["reasons"]):
            self.coverage["overlapping dropouts"] += (
                turn["assigned_index"] < self._last_dropout_index
            )
            self._last_dropout_index = entry["index"]
        if author == "wrong_hash" and "report_gate" in turn:
            self._check("5: a wrong hash is rejected", event["outcome"] == "rejected", event)
        if event["outcome"] == "paid":
            self._check_payment(event, entry, turn)
        elif event["outcome"] == "voided":
            self._check("a void costs nothing", not reward and not forfeited, event)
        elif event["outcome"] == "abandoned":
            fees, turn["fee"] = self._list_valid_fees(turn, entry["time_ms"]), forfeited
            is_valid = forfeited in fees and not reward and "accepted_index" not in turn
            self._check("5: an abandoned turn pays its fee", is_valid, (fees, event))
        else:
            is_forfeited = (reward, forfeited) == (0, terms["deposit"])
            self._check("5: a rejection forfeits", is_forfeited, event)
            self._check("no honest turn is rejected", not is_honest, event)
            if event["outcome"] == "overturned" or "suspicion None" in turn:
                self._check("no forfeit rests on one test", turn.get("is_confirmed"), event)

    def _check_payment(self, event: Json, entry: Json, turn: Json) -> None:
        is_due = entry["time_ms"] >= turn["end_ms"] and not turn["challenge_count"]
        self._check("4: paid after all reviews", is_due and "report_audit" in turn, event)
        terms = turn["terms"]
        rewards = range(terms["max_reward"] // 50, terms["max_reward"] + 1)
        if turn.get("behavior") == "harm" or not turn.get("report_audit", {}).get("score_micros"):
            rewards = [0]
        elif terms["is_next_release"]:
            rewards = [_NEXT_RELEASE_REWARD]
        self.coverage[f"paid with is_next_release={terms['is_next_release']}"] += 1
        self.coverage["paid across the upgrade"] += terms != self._terms
        is_valid = event["reward"] in rewards and not event["forfeited"]
        self._check("4: pay follows the rules of the assignment", is_valid, (rewards, event))

    def _list_valid_fees(self, turn: Json, time_ms: int) -> list[int]:
        """Follow docs/pipeline.md. Without a successor, the fee also depends on the tickets."""
        min_fee = 0 if "is_waived" in turn else turn["terms"]["withdrawal_fee"]
        if "promoted_ms" not in turn or "is_disrupted" in turn:
            return [min_fee]
        start_ms, deadline_ms = turn["promoted_ms"], turn["deadline_ms"]
        if "submission" in turn:
            start_ms, time_ms = (turn["due_ms"] + deadline_ms) // 2, turn["submission"]["time_ms"]
        held_ms = min(time_ms, deadline_ms) - start_ms
        fee = max(turn["terms"]["expiry_fee"] * held_ms // (deadline_ms - start_ms), min_fee)
        return [fee] if set(self._pending_ids) - {turn["turn_id"]} else [min_fee, fee]
