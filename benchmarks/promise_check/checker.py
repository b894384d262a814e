"""Checks a recorded history against the promises. It imports nothing from Mirelay.

The name of a check starts with the number of its promise in docs/promises.md, if it has one.
"""

import bisect
import json
import math
from collections import Counter, defaultdict
from collections.abc import Set
from itertools import accumulate
from typing import Any

from blake3 import blake3
from nacl.exceptions import BadSignatureError
from nacl.signing import VerifyKey

Json = dict[str, Any]

_BOOK_NAMES = {"deposit": "locked", "bond": "locked", "reserved": "reserved_rewards"}
_BOOK_NAMES |= {name: name for name in ("reward_pool", "forfeited_pool", "withdrawn", "external")}


def compute_request_id(message: Json) -> str:
    return blake3((message["signer"] + message["payload"]).encode()).hexdigest()


def encode_signed_bytes(purpose: str, network_id: str, message: Json) -> bytes:
    scope = " ".join(filter(None, (network_id, message.get("checkpoint"))))
    return f"mirelay/1\n{purpose}\n{scope}\n{message['payload']}".encode()


class Checker:
    """Replays the ledger's events, and compares each reply with the state at its index."""

    def __init__(self, records: list[Json], earlier_ids: Set[str] = frozenset()) -> None:
        """`earlier_ids` are the `scripted_ids` of the history before a restore."""
        self.check_counts: Counter[str] = Counter()
        self.coverage: Counter[str] = Counter()
        self.violations: dict[str, list[str]] = defaultdict(list)
        self._records = defaultdict(list)
        for record in records:
            self._records[record["kind"]].append(record)
        self._entries = max((item["entries"] for item in self._records["ledger"]), key=len)
        genesis = self._entries[0]["events"][0]["genesis"]
        self._parameters = genesis["parameters"]
        self._weights_hashes = [genesis["weights_hash"]]
        self._public_hashes = {genesis["weights"]["hash"]}
        self._amounts: Counter[str] = Counter()
        self._turns: dict[int, Json] = {}
        self._pending_ids: list[int] = []
        self._applied_indexes: dict[str, int] = {}
        self.scripted_ids = earlier_ids | {item["client"] for item in self._records["exchange"]}

    def check_history(self) -> "Checker":
        replies = defaultdict(list)
        for exchange in self._records["exchange"]:
            self.coverage["exchange"] += 1
            if "index" in exchange:
                replies[exchange["index"]].append(exchange)
        for index, entry in enumerate(self._entries, 1):
            self._check_entry(index, entry)
            for reply in replies.pop(index, ()):
                self._check_reply(reply, entry)
        self._check("1: no observed entry is lost", not replies, list(replies))
        for item in self._records["ledger"]:
            is_prefix = item["entries"] == self._entries[: len(item["entries"])]
            self._check("3: replicas have one ledger", is_prefix, item["replica_id"])
        for item in self._records["assertion"]:
            self._check(item["name"], item["is_true"], item["detail"])
        self.coverage.update(f"fault {item['name']}" for item in self._records["fault"])
        self._check_replica_order()
        self._check_requests()
        self._check_real_windows()
        return self

    def _check(self, name: str, condition: object, detail: object) -> None:
        self.check_counts[name] += 1
        if not condition:
            self.violations[name].append(str(detail)[:600])

    def _check_entry(self, index: int, entry: Json) -> None:
        body = {key: value for key, value in entry.items() if key != "hash"}
        text = json.dumps(body, sort_keys=True, separators=(",", ":"), ensure_ascii=False)
        previous_hash = self._entries[index - 2]["hash"] if index > 1 else "0" * 64
        actual = (entry["index"], entry["previous_hash"], entry["hash"])
        expected = (index, previous_hash, blake3(text.encode()).hexdigest())
        self._check("hash chain", actual == expected, index)
        for command in entry["commands"]:
            if command["type"] == "signed":
                self._check("signatures", self._is_signed(command), command)
        changes: Counter[tuple[str, str]] = Counter()
        for event in entry["events"]:
            if event["type"] == "transfer":
                changes[event["source"], event["destination"]] += event["amount"]
        for event in entry["events"]:
            self._apply_event(event, entry, changes)
        if any(event.get("restored_version") is not None for event in entry["events"]):
            older = [n for n in self._pending_ids if self._turns[n]["assigned_index"] < index]
            self._check("2: a revert voids the pipeline", not older, index)

    def _is_signed(self, message: Json) -> bool:
        content = encode_signed_bytes("request", self._entries[0]["hash"], message)
        try:
            key = VerifyKey(bytes.fromhex(message["signer"]))
            return bool(key.verify(content, bytes.fromhex(message["signature"])))
        except BadSignatureError:
            return False

    def _apply_event(self, event: Json, entry: Json, changes: Counter[tuple[str, str]]) -> None:
        turn_id = event.get("turn_id") or event.get("challenge", {}).get("turn_id")
        turn = self._turns.get(turn_id, {})
        match event["type"]:
            case "transfer":
                self._amounts[event["source"]] -= event["amount"]
                self._amounts[event["destination"]] += event["amount"]
                is_covered = event["source"] == "external" or self._amounts[event["source"]] >= 0
                self._check("5: no negative term", is_covered and event["amount"] > 0, event)
            case "request_applied":
                is_new = event["request_id"] not in self._applied_indexes
                self._check("a request applies once", is_new, event)
                self._applied_indexes[event["request_id"]] = entry["index"]
            case "parameters_changed":
                self._parameters = event["parameters"]
            case "turn_assigned":
                turn = {"terms": self._parameters, "assigned_index": entry["index"]}
                self._turns[turn_id] = event | turn | {"challenge_count": 0}
                self._pending_ids.append(turn_id)
            case "role_changed":
                turn["parent_version"] = event["parent_version"]
            case "turn_submitted":
                is_holder = self._pending_ids[:1] == [turn_id] and "submission" not in turn
                self._check("2: only the senior turn submits", is_holder, event)
                turn["submission"] = event
            case "version_accepted":
                self._check_version(event, entry, turn)
            case "turn_refused" | "challenge_supported":
                turn[f"suspicion {event.get('challenge_id')}"] = event["suspicion"]
            case "confirmation_reported":
                suspicion = turn[f"suspicion {event['challenge_id']}"]
                is_other = event["validator_index"] != suspicion["validator_index"]
                is_old = entry["time_ms"] >= suspicion["time_ms"] + turn["terms"]["gate_timeout_ms"]
                self._check("another validator confirms", is_other or is_old, event)
                turn["is_confirmed"] = event["finding"] is not None
            case "turn_audited":
                turn["reward"] = event["audit"]["reward"]
            case "challenge_opened":
                self._check("4: challenges are timely", entry["time_ms"] < turn["end_ms"], event)
                turn["challenge_count"] += 1
            case "challenge_closed":
                self.coverage[f"challenge is_upheld={event['is_upheld']}"] += 1
                turn["challenge_count"] -= 1
            case "turn_closed":
                self._check_settlement(event, entry, turn, changes)
        is_verdict = event["type"] in ("version_accepted", "turn_refused", "turn_closed")
        if is_verdict and turn_id in self._pending_ids:
            if len(self._pending_ids) >= self._parameters["pipeline_depth"]:
                self.coverage[f"full pipeline: {event.get('reason_code', event['type'])}"] += 1
            self._pending_ids.remove(turn_id)

    def _check_version(self, event: Json, entry: Json, turn: Json) -> None:
        head = len(self._weights_hashes) - 1
        is_child = (event["parent_version"], event["version"]) == (head, head + 1)
        self._check("2: one child of the head", is_child, event)
        if turn:
            is_holder = self._pending_ids[:1] == [turn["turn_id"]]
            self._check(
                "2: trained on the head", is_holder and turn["parent_version"] == head, event
            )
            expected_hash = turn["submission"]["weights_hash"]
            self._public_hashes |= {blob["hash"] for blob in turn["submission"]["segments"]}
            turn["end_ms"] = entry["time_ms"] + turn["terms"]["window_ms"]
            turn["end_ms"] = max(turn["end_ms"], event["window_end_ms"])
            turn["accepted_index"] = entry["index"]
        else:
            expected_hash = self._weights_hashes[event["restored_version"]]
        self._check("2: weights are those submitted", event["weights_hash"] == expected_hash, event)
        self.coverage["version" if turn else "revert"] += 1
        self._weights_hashes.append(event["weights_hash"])

    def _check_settlement(
        self, event: Json, entry: Json, turn: Json, changes: Counter[tuple[str, str]]
    ) -> None:
        self._check("4: a turn settles once", "outcome" not in turn, event)
        turn |= {"outcome": event["outcome"], "closed_index": entry["index"]}
        account_id, deposit, terms = turn["account_id"], turn["deposit"], turn["terms"]
        is_honest = account_id not in self.scripted_ids
        author = "honest" if is_honest else "scripted"
        self.coverage[f"{author} {event['outcome']}: {event['reason_code']}"] += 1
        reward = changes[f"reserved:{turn['turn_id']}", account_id]
        refunded = changes[f"deposit:{turn['turn_id']}", account_id]
        forfeited = changes[f"deposit:{turn['turn_id']}", "forfeited_pool"]
        expected = (event["reward"], event["refunded"], event["forfeited"], deposit)
        actual = (reward, refunded, forfeited, refunded + forfeited)
        self._check("5: transfers equal the settlement", actual == expected, event)
        if event["outcome"] == "paid":
            is_due = entry["time_ms"] >= turn["end_ms"] and not turn["challenge_count"]
            is_audited = turn.get("reward") == reward <= terms["max_reward"]
            self._check("4: paid after all reviews", is_due and is_audited and not forfeited, event)
        elif event["outcome"] == "voided":
            self._check("a void costs nothing", not reward and not forfeited, event)
        elif event["outcome"] == "abandoned":
            is_valid = forfeited >= terms["withdrawal_fee"] and "accepted_index" not in turn
            self._check("5: an abandoned turn pays a fee", is_valid and not reward, event)
        else:
            self._check("5: a rejection forfeits", (reward, forfeited) == (0, deposit), event)
            self._check("no honest turn is rejected", not is_honest, event)
            if event["outcome"] == "overturned" or "suspicion None" in turn:
                self._check("no forfeit rests on one test", turn.get("is_confirmed"), event)

    def _check_reply(self, reply: Json, entry: Json) -> None:
        self._check("3: a reply is of this ledger", reply["hash"] == entry["hash"], reply)
        status, body = reply["status"], reply["body"]
        if status not in (200, 404) or reply["method"] != "GET":
            return
        self._check("3: reads are monotonic", reply["index"] >= reply["min_index"], reply)
        head = len(self._weights_hashes) - 1
        match reply["path"].split("/")[2:], status:
            case ["head"], 200:
                is_equal = (body["version"], body["weights_hash"]) == (
                    head,
                    self._weights_hashes[-1],
                )
                self._check("3: head", is_equal and body["ledger_hash"] == entry["hash"], reply)
            case ["status"], 200:
                books: Counter[str] = Counter()
                for name, amount in self._amounts.items():
                    books[_BOOK_NAMES.get(name.partition(":")[0], "balances")] += amount
                books["funded"] = -books.pop("external", 0)
                self._check("5: books", Counter(body["books"]) == books, reply)
            case ["accounts", account_id], 200:
                self._check("5: balances", body["balance"] == self._amounts[account_id], reply)
            case ["requests", request_id], _:
                index = None if body.get("refusal") else body.get("ledger_index")
                self._check(
                    "receipt lookups", index == self._applied_indexes.get(request_id), reply
                )
            case ["blobs", blob_hash], _:
                is_public = blob_hash in self._public_hashes
                self._check(
                    "only accepted segments are public", (status == 200) == is_public, reply
                )
            case ["versions", version, "weights"], 200:
                is_equal = body["weights_hash"] == self._weights_hashes[int(version)]
                self._check("1: weights have the ledger's hash", is_equal, reply)

    def _check_replica_order(self) -> None:
        """Across clients, workers and restarts, no read reflects less than a completed one."""
        groups = defaultdict(list)
        for item in self._records["exchange"]:
            if item["method"] == "GET" and item["status"] == 200 and "index" in item:
                groups[item["replica_id"]].append(item)
        for reads in groups.values():
            end_times = [item["end"] for item in reads]
            max_indexes = [0, *accumulate((item["index"] for item in reads), max)]
            for item in reads:
                min_index = max_indexes[bisect.bisect_left(end_times, item["start"])]
                self._check("3: a replica is monotonic", item["index"] >= min_index, item)

    def _check_requests(self) -> None:
        attempts = defaultdict(list)
        for item in self._records["exchange"]:
            if "request_id" in item:
                attempts[item["request_id"]].append(item)
        for request_id, items in attempts.items():
            index, may_apply = self._applied_indexes.get(request_id), False
            for item in items:
                code = item["body"].get("code")
                may_apply |= code in (None, "request_replayed", "outcome_unknown")
                if item["status"] == 200 or code == "request_replayed":
                    self._check("1: receipts are kept", item["body"]["ledger_index"] == index, item)
            if not may_apply:
                self._check("3: a refusal changes nothing", index is None, items)

    def _check_real_windows(self) -> None:
        """An entry commits after its requests were sent, and before any reply reflects it."""
        send_times, reply_times = {}, [math.inf] * (len(self._entries) + 1)
        for item in self._records["exchange"]:
            if (request_id := item.get("request_id")) in self._applied_indexes:
                send_times[request_id] = min(item["start"], send_times.get(request_id, math.inf))
            if (index := item.get("index", 0)) < len(reply_times):
                reply_times[index] = min(reply_times[index], item["end"])
        commit_times = [-math.inf] * len(reply_times)
        for request_id, send_time in send_times.items():
            commit_times[self._applied_indexes[request_id]] = send_time
        for turn in self._turns.values():
            if turn.get("outcome") == "paid":
                start = max(commit_times[: turn["accepted_index"] + 1])
                max_ms = 1000 * (min(reply_times[turn["closed_index"] :]) - start)
                is_complete = max_ms >= turn["terms"]["window_ms"]
                self._check("4: the window lasts in real time", is_complete, turn["turn_id"])
