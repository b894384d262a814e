"""Checks the clients' records against the ledger. It imports nothing from Mirelay."""

import bisect
import json
import math
from collections import Counter, defaultdict
from collections.abc import Set
from itertools import accumulate

from benchmarks.promise_check.ledger_checker import Json, LedgerChecker

_BOOK_NAMES = {"deposit": "locked", "bond": "locked", "reserved": "reserved_rewards"}
_BOOK_NAMES |= {name: name for name in ("reward_pool", "forfeited_pool", "withdrawn", "external")}
_MIN_OUTAGE_S = 0.6  # A leader cannot distinguish a shorter one from a delayed heartbeat.


class Checker(LedgerChecker):
    """Compares each reply with the state at its index."""

    def __init__(self, records: list[Json], earlier_ids: Set[str] = frozenset()) -> None:
        """`earlier_ids` are the `scripted_ids` of the history before a restore."""
        self._records = defaultdict(list)
        for record in records:
            self._records[record["kind"]].append(record)
        super().__init__(
            entries=max((item["entries"] for item in self._records["ledger"]), key=len),
            scripted_ids=earlier_ids | {item["client"] for item in self._records["exchange"]},
            labels={item["turn_id"]: item for item in self._records["label"]},
        )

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
        self._check_submissions()
        return self

    @property
    def is_server_only(self) -> bool:
        return bool(self._records["server_faults_only"])

    def _check_submissions(self) -> None:
        """Check the refusals of scripted submissions, and count their races for the coverage."""
        requests = {item["request_id"]: item for item in self._records["submission"]}
        turn_ids, leader_ids = defaultdict(set), defaultdict(set)  # By parent version.
        for item in self._records["exchange"]:
            if request := requests.get(item.get("request_id")):
                parent_version, code = request["parent_version"], item["body"].get("code")
                self.coverage[f"submission {code or item['status']}"] += 1
                turn_ids[parent_version].add(request["turn_id"])
                if item["status"] == 200 or code == "outcome_unknown":
                    leader_ids[parent_version].add(item["replica_id"])
                if code == "stale_parent":
                    has_child = self._child_indexes.get(parent_version, math.inf) <= item["index"]
                    self._check("2: only a parent with a child is stale", has_child, item)
        for parent_version, ids in turn_ids.items():
            if len(ids) > 1:
                turns = [self._turns[turn_id] for turn_id in ids]
                self.coverage["race"] += 1
                self.coverage["race across a leader change"] += len(leader_ids[parent_version]) > 1
                self.coverage["race with an undo"] += parent_version in self._inverted_parents
                # Earlier turns on the same parent may have been refused before that race.
                child_index = self._child_indexes.get(parent_version, 0)
                closed_indexes = (turn.get("closed_index", math.inf) for turn in turns)
                indexes = [index for index in closed_indexes if index >= child_index]
                is_voided = len(indexes) > 1 and max(indexes) == child_index
                self.coverage["race with a revert"] += is_voided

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
                is_signed = self._is_signed("head", body["signed_head"], "replica")
                is_equal = json.loads(body["signed_head"]["payload"]).items() <= body.items()
                self._check("a head is signed", is_signed and is_equal, reply)
            case ["status"], 200:
                books: Counter[str] = Counter()
                for name, amount in self._amounts.items():
                    books[_BOOK_NAMES.get(name.partition(":")[0], "balances")] += amount
                books["funded"] = -books.pop("external", 0)
                self._check("5: books", Counter(body["books"]) == books, reply)
            case ["accounts", account_id], 200:
                expected = [self._amounts[name] for name in (account_id, f"sponsored:{account_id}")]
                actual = [body["balance"], body["sponsored_balance"]]
                self._check("5: balances", actual == expected, reply)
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
                if status == 200:
                    self._check("1: a blob has its hash", body.get("blob_hash") == blob_hash, reply)
            case ["versions", version, "weights", *_], 200:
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
        outages = self._list_outages()
        for turn in self._turns.values():
            if turn.get("outcome") == "paid":
                start = max(commit_times[: turn["accepted_index"] + 1])
                end = min(reply_times[turn["closed_index"] :])
                outage_s = sum(max(min(end, to) - max(start, since), 0) for since, to in outages)
                self.coverage["window with an outage"] += outage_s > 0
                is_complete = 1000 * (end - start - outage_s) >= turn["terms"]["window_ms"]
                self._check("4: the window lasts in real time", is_complete, turn["turn_id"])

    def _list_outages(self) -> list[tuple[float, float]]:
        """Return the intervals in which the hosts had stopped a majority of the replicas."""
        outages, stopped_nodes, start = [], set(), math.inf
        for item in self._records["availability"]:
            (stopped_nodes.add if item["is_stopped"] else stopped_nodes.discard)(item["node"])
            if len(stopped_nodes) > len(self._keys["replica"]) // 2:
                start = min(start, item["end"])
                continue
            if item["end"] - start > _MIN_OUTAGE_S:
                outages.append((start, item["end"]))
            start = math.inf
        return outages
