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

from mirelay.ledger.rules.pay_formula import derive_pay_scale, has_measurable_gain
from mirelay.protocol.pay import Cohort, Grade

Json = dict[str, Any]

HARM_BEHAVIORS = ("harm", "stale_harm")
QUALITY_PREFIX = "quality: "  # Of the checks on validators' statistical tests, which can err.

_MAX_LOSS_RISE = 1.4  # Of one version, on the check's own task (journal/promise-check.md).
_NEXT_RELEASE_REWARD = 1  # For any paid score.
_PAY_VERSION_COUNT = 256
# The deposit's delay and the account's deferral in turn durations, by consecutive failures.
_DEFERRAL_FACTORS = {2: (1, 4), 3: (2, 16), 4: (4, 64), 5: (8, 256), 6: (16, 1024)}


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
        self._labels, self._cohort = labels, Cohort()
        self._entries = entries
        genesis = entries[0]["events"][0]["genesis"]
        self._keys = defaultdict(set, operator={genesis["operator_key"]})  # By role.
        for member in genesis["members"]:
            self._keys[member["role"]].add(member["public_key"])
        self._terms = genesis["parameters"] | {"is_next_release": False}
        self._weights_hashes = [genesis["weights_hash"]]
        self._lineages: list[frozenset[int]] = [frozenset()]  # The turn ids in each version.
        self._public_hashes = {genesis["weights"]["hash"]}
        self._public_hashes |= {item["blob"]["hash"] for item in genesis.get("frozen_blobs", ())}
        self.has_frozen_blobs = "frozen_blobs" in genesis
        self._sponsorship: Json = {}  # The link's current offer.
        self._sponsored_counts: Counter[str] = Counter()  # By serial.
        self._link_ids: set[str] = set()  # The accounts that have redeemed a public voucher.
        self._record_metric(genesis["task"].get("steering", {}))
        self._undo_versions: set[int] = set()  # Those that await an undo.
        self._inverted_parents: set[int] = set()  # The versions whose child is an inverse.
        self._overtaking_count = 0  # The newest submissions, while one awaited an undo.
        self._undo_report: Json = {}  # The latest.
        self._amounts: Counter[str] = Counter()
        self._expected_transfers: Counter[tuple[str, str]] = Counter()  # Of the current entry.
        self._turns: dict[int, Json] = {}
        self._challenges: dict[int, Json] = {}
        self._pending_ids: list[int] = []
        self._upheld_ids: set[int] = set()  # Of turns.
        self._applied_indexes: dict[str, int] = {}
        self._redeemed_serials: set[str] = set()
        self._last_dropout_index = 0
        self._child_indexes: dict[int, int] = {}  # Of the entry that gave each version its child.
        self._failure_counts: Counter[str] = Counter()  # Consecutive ones, by account.
        self._release_times_ms: dict[int, int] = {}  # Of the deferred turns.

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
        is_late = any(item <= entry["time_ms"] for item in self._release_times_ms.values())
        self._check("a deferred deposit does not return late", not is_late, index)
        remaining_ids = self._lineages[-1] & self._upheld_ids
        is_undone = {self._turns[n]["version"] for n in remaining_ids} <= self._undo_versions
        for turn in map(self._turns.get, self._upheld_ids):
            if turn["has_evidence"]:
                is_deferred = turn["turn_id"] in self._release_times_ms
                is_undone &= is_deferred or turn.get("outcome") == "voided"
            else:
                is_undone &= turn.get("outcome") == "overturned"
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
                self.coverage["withdrawal of a sponsored account"] += signer in self._link_ids
            case "set_enrollment":
                role, self._sponsorship = "operator", request["enrollment"]["sponsorship"]
            case "fund_pool":
                role = "operator"
                self._expected_transfers["external", "reward_pool"] += request["amount"]
            case "report_steering":
                role = "validator"
            case "report_undo":
                role, self._undo_report = "validator", request
            case "accept_restore" | "undo_version" | "cancel_undo":
                role = "operator"
            case "redeem_voucher":
                self._apply_redemption(signer, request["voucher"])
            case "submit_turn":
                signed = (signer, request["parent_version"], request["parent_hash"])
                self._turns[request["turn_id"]]["signed"] = signed
            case "report_gate" | "report_audit":
                role = "validator"
                self._turns[request["turn_id"]][request["type"]] = request
                if request["type"] == "report_audit":
                    self._record_expected_reward(self._turns[request["turn_id"]])
        self._check("signatures", self._is_signed("request", message, role), message)

    def _apply_redemption(self, account_id: str, message: Json) -> None:
        voucher, destination = json.loads(message["payload"]), account_id
        is_valid = self._is_signed("voucher", message, "operator")
        if voucher.get("is_public"):
            destination, offer = f"sponsored:{account_id}", self._sponsorship
            self._sponsored_counts[voucher["serial"]] += 1
            remaining_count = offer.get("max_count", 0) - self._sponsored_counts[voucher["serial"]]
            is_offered = remaining_count >= 0 and message["payload"] == offer["voucher"]["payload"]
            is_new = account_id not in self._link_ids
            self._check("a link's deposits are limited", is_offered and is_new, account_id)
            self._link_ids.add(account_id)
            self.coverage["exhausted link"] += not remaining_count
        else:
            is_valid &= voucher["serial"] not in self._redeemed_serials
            self._redeemed_serials.add(voucher["serial"])
        self._expected_transfers["external", destination] += voucher["amount"] * is_valid

    def _apply_event(self, event: Json, entry: Json) -> None:
        turn_id = event.get("turn_id") or event.get("challenge", {}).get("turn_id")
        turn = self._turns.get(turn_id, {})
        match event["type"]:
            case "rules_activated":
                self._terms = self._terms | {"is_next_release": True}
            case "parameters_changed":
                self._terms = self._terms | event["parameters"]
            case "steering_changed":
                self._record_metric(event["steering"])
            case "secret_rotated":
                self._cohort = Cohort()
            case "undo_requested":
                self._undo_versions.add(event["undo"]["version"])
            case "undo_cancelled":
                self._undo_versions.remove(event["version"])
            case "turn_assigned":
                turn = {"terms": self._terms, "assigned_index": entry["index"]}
                turn |= self._labels.get(turn_id, {})
                self._turns[turn_id] = event | turn | {"challenge_count": 0}
                self._pending_ids.append(turn_id)
                depth = self._terms["pipeline_depth"]
                has_room = len(self._pending_ids) <= (8 * depth if depth > 1 else 1)
                self._check("the members are limited", has_room, event)
                self._check(
                    "no turn starts without a gain", has_measurable_gain(self._cohort), event
                )
                transfers = self._expected_transfers
                deposit, source = self._terms["deposit"], f"sponsored:{event['account_id']}"
                sponsored_amount = min(self._amounts[source], deposit)
                self._turns[turn_id]["sponsored_deposit"] = sponsored_amount
                transfers[source, f"deposit:{turn_id}"] += sponsored_amount
                transfers[event["account_id"], f"deposit:{turn_id}"] += deposit - sponsored_amount
                transfers["reward_pool", f"reserved:{turn_id}"] += self._terms["max_reward"]
            case "role_changed":
                turn["parent_version"] = event["parent_version"]
            case "turn_submitted":
                self._check_submission(event, turn)
            case "turn_deferred":
                if "version" in turn:
                    release_ms = max(entry["time_ms"], turn["end_ms"]) + turn["terms"]["window_ms"]
                    is_valid = turn.get("has_evidence") and turn["is_confirmed"]
                    is_valid = is_valid and event["deferral"]["release_ms"] == release_ms
                    self._check("only confirmed evidence cancels a reward", is_valid, event)
                else:
                    self._check_failure(event, entry, turn)
                self._release_times_ms[turn_id] = event["deferral"]["release_ms"]
                reserve = turn["terms"]["max_reward"]
                self._expected_transfers[f"reserved:{turn_id}", "reward_pool"] += reserve
            case "version_accepted":
                self._check_version(event, entry, turn)
            case "turn_closed":
                self._check_settlement(event, entry, turn)
            case _:
                self._apply_review_event(event, entry, turn)
        exit_types = ("version_accepted", "turn_refused", "turn_deferred", "turn_closed")
        if event["type"] in exit_types and turn_id in self._pending_ids:
            if len(self._pending_ids) >= self._terms["pipeline_depth"]:
                is_revert = event.get("reason_code") == "parent_reverted"
                verdict = "revert" if is_revert else event.get("outcome", event["type"])
                self.coverage[f"full pipeline: {verdict}"] += 1
            self._pending_ids.remove(turn_id)

    def _record_expected_reward(self, turn: Json) -> None:
        """Select the recent scores as docs/pay.md states. Only the formula is Mirelay's own."""
        parent_version = turn.get("version", 1) - 1
        count = max(parent_version - min(2 * parent_version // 3, 32), 8)
        versions = range(parent_version + 1)[-min(count, _PAY_VERSION_COUNT) :]
        earlier = [item for item in self._turns.values() if item.get("version", -1) in versions]
        counts, samples = Counter(), []
        for item in sorted(earlier, key=lambda item: -item["version"]):
            if "grade" in item and item["turn_id"] not in self._upheld_ids:
                counts[item["account_id"]] += 1
                samples.append(
                    (max(counts[item["account_id"]], 2), -item["version"], item["grade"])
                )
        report = turn["report_audit"]
        percents = (report[f"{name}_percent"] for name in ("size", "agreement", "density"))
        grade = turn["grade"] = Grade(report["score_micros"] // 10_000, *percents)
        grades = [grade, *(item[2] for item in sorted(samples))]
        scale = derive_pay_scale(grades, self._cohort, parent_version)
        turn["expected_reward"] = scale.compute_reward(turn["terms"]["max_reward"], grade)
        self._cohort = scale.update_cohort(self._cohort, grade)

    def _record_metric(self, steering: Json) -> None:
        if metric := steering.get("metric"):
            self._public_hashes.add(metric["hash"])

    def _check_submission(self, event: Json, turn: Json) -> None:
        expected = (turn["account_id"], len(self._weights_hashes) - 1, self._weights_hashes[-1])
        self._check("2: a submission signs the head", turn.get("signed") == expected, event)
        is_first = not any("submission" in self._turns[item] for item in self._pending_ids)
        is_member = turn["turn_id"] in self._pending_ids
        self._check("2: one member submits at a time", is_first and is_member, event)
        self._overtaking_count = self._overtaking_count + 1 if self._undo_versions else 0
        self._check("2: an undo waits for few turns", self._overtaking_count <= 64, event)
        turn["submission"] = event

    def _check_failure(self, event: Json, entry: Json, turn: Json) -> None:
        """`event` abandons or defers `turn`. Follow the table in docs/pipeline.md."""
        self._failure_counts[turn["account_id"]] += 1
        failure_count = min(self._failure_counts[turn["account_id"]], max(_DEFERRAL_FACTORS))
        expected = [
            entry["time_ms"] + factor * turn["terms"]["turn_duration_ms"]
            for factor in _DEFERRAL_FACTORS.get(failure_count, ())
        ]
        failure = event.get("deferral", event)
        actual = [failure[name] for name in ("release_ms", "end_ms") if name in failure]
        self._check("repeated failures cost the stated time", actual == expected, (expected, event))
        author = "scripted" if turn["account_id"] in self.scripted_ids else "honest"
        self.coverage[f"{author} failure_count={failure_count}"] += 1
        self.coverage[f"{author} failure: {failure['reasons'][0]['code']}"] += 1
        if failure["reasons"][0]["code"] == "no_heartbeat":
            is_overlapping = turn["assigned_index"] < self._last_dropout_index
            self.coverage["overlapping dropouts"] += is_overlapping
            self._last_dropout_index = entry["index"]

    def _apply_review_event(self, event: Json, entry: Json, turn: Json) -> None:
        transfers = self._expected_transfers
        match event["type"]:
            case "turn_refused":
                turn["is_refused"] = True
            case "challenge_supported":
                turn[f"suspicion {event['challenge_id']}"] = event["suspicion"]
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
                    turn["has_evidence"] = bool(item["evidence"])
                    award = 0 if item["evidence"] else turn["terms"]["deposit"] // 2
                    sponsored_award = min(award, turn["sponsored_deposit"])
                    transfers["forfeited_pool", f"sponsored:{payee}"] += sponsored_award
                    transfers["forfeited_pool", payee] += award - sponsored_award
                    self._upheld_ids.add(turn["turn_id"])

    def _check_version(self, event: Json, entry: Json, turn: Json) -> None:
        head = len(self._weights_hashes) - 1
        is_child = (event["parent_version"], event["version"]) == (head, head + 1)
        self._check("2: one child of the head", is_child, event)
        if turn:
            is_member = turn["turn_id"] in self._pending_ids and "report_gate" in turn
            is_current = is_member and turn["parent_version"] == head
            self._check("2: trained on the head", is_current, event)
            self._failure_counts[turn["account_id"]] = 0
            self._check("no invalid turn is accepted", turn.get("behavior") != "wrong_hash", event)
            is_harmless = turn.get("behavior") not in HARM_BEHAVIORS
            is_harmless &= turn.get("loss_rise", 0) <= _MAX_LOSS_RISE
            self._check(f"{QUALITY_PREFIX}no harmful turn is accepted", is_harmless, event)
            expected_hash, report = turn["submission"]["weights_hash"], turn.get("report_gate", {})
            if (percent := report.get("scale_percent", 100)) < 100:
                expected_hash = report["weights_hash"]
                self.coverage["scaled version"] += 1
            self._check("2: the scale is signed", event.get("scale_percent", 100) == percent, event)
            self._public_hashes |= {blob["hash"] for blob in turn["submission"]["segments"]}
            turn["end_ms"] = entry["time_ms"] + turn["terms"]["window_ms"]
            turn |= {"accepted_index": entry["index"], "version": event["version"]}
            self._lineages.append(self._lineages[-1] | {turn["turn_id"]})
        elif inverse := event.get("inverse"):
            report = self._undo_report
            is_signed = (report.get("parent_version"), report.get("parent_hash")) == (
                head,
                self._weights_hashes[-1],
            )
            is_requested = inverse["version"] in self._undo_versions
            expected_hash = report["weights_hash"] if is_signed and is_requested else None
            self._undo_versions.discard(inverse["version"])
            self._public_hashes |= {blob["hash"] for blob in inverse["segments"]}
            self._lineages.append(self._lineages[-1] - {report.get("turn_id")})
            self._inverted_parents.add(head)
            self.coverage["inverse"] += 1
        else:
            self._undo_versions.intersection_update(range(event["restored_version"] + 1))
            expected_hash = self._weights_hashes[event["restored_version"]]
            self._lineages.append(self._lineages[event["restored_version"]])
        self._check("2: weights are those submitted", event["weights_hash"] == expected_hash, event)
        self.coverage["version" if turn else "revert"] += 1
        self._child_indexes[head] = entry["index"]
        self._weights_hashes.append(event["weights_hash"])

    def _check_settlement(self, event: Json, entry: Json, turn: Json) -> None:
        self._check("4: a turn settles once", "outcome" not in turn, event)
        turn |= {"outcome": event["outcome"], "closed_index": entry["index"]}
        turn_id, account_id, terms = turn["turn_id"], turn["account_id"], turn["terms"]
        reward, forfeited, transfers = event["reward"], event["forfeited"], self._expected_transfers
        transfers[f"reserved:{turn_id}", account_id] += reward
        if (release_ms := self._release_times_ms.pop(turn_id, None)) is not None:
            is_due = entry["time_ms"] >= release_ms or event["reason_code"] == "network_closed"
            self._check("a deferred deposit does not return early", is_due, event)
        else:
            transfers[f"reserved:{turn_id}", "reward_pool"] += terms["max_reward"] - reward
            self._failure_counts[account_id] += event["outcome"] == "rejected"
            if event["outcome"] == "abandoned":
                self._check_failure(event, entry, turn)
        transfers[f"deposit:{turn_id}", "forfeited_pool"] += forfeited
        sponsored_refund = max(turn["sponsored_deposit"] - forfeited, 0)
        transfers[f"deposit:{turn_id}", f"sponsored:{account_id}"] += sponsored_refund
        transfers[f"deposit:{turn_id}", account_id] += (
            terms["deposit"] - forfeited - sponsored_refund
        )
        is_honest = account_id not in self.scripted_ids
        author = "honest" if is_honest else turn.get("behavior", "scripted")
        self.coverage[f"{author} {event['outcome']}: {event['reason_code']}"] += 1
        if author in ("honest", "race"):
            self._check("no honest turn loses a credit", not forfeited, event)
        if author == "wrong_hash" and "report_gate" in turn:
            self._check("5: a wrong hash is rejected", event["outcome"] == "rejected", event)
        if event["outcome"] == "paid":
            self._check_payment(event, entry, turn)
        elif event["outcome"] == "voided":
            self._check("a void costs nothing", not reward and not forfeited, event)
        elif event["outcome"] == "abandoned":
            is_free = not (forfeited or reward) and "accepted_index" not in turn
            self._check("5: an abandoned turn costs nothing", is_free, event)
        else:
            is_forfeited = (reward, forfeited) == (0, terms["deposit"])
            self._check("5: a rejection forfeits", is_forfeited, event)
            if event["outcome"] == "overturned" or "is_refused" in turn:
                self._check("no forfeit rests on one test", turn.get("is_confirmed"), event)

    def _check_payment(self, event: Json, entry: Json, turn: Json) -> None:
        is_due = entry["time_ms"] >= turn["end_ms"] and not turn["challenge_count"]
        self._check("4: paid after all reviews", is_due and "report_audit" in turn, event)
        terms = turn["terms"]
        if turn.get("behavior") in HARM_BEHAVIORS:
            self._check(f"{QUALITY_PREFIX}a harmful turn earns nothing", not event["reward"], event)
        reward = turn.get("expected_reward", 0)
        if terms["is_next_release"]:
            reward = min(reward, _NEXT_RELEASE_REWARD)
        self.coverage[f"paid with is_next_release={terms['is_next_release']}"] += (
            event["reward"] > 0
        )
        self.coverage["paid across the upgrade"] += terms != self._terms
        is_valid = event["reward"] == reward and not event["forfeited"]
        self._check("4: pay follows the rules of the assignment", is_valid, (reward, event))
