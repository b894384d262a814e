"""Each check passes a correct run, and fails on a run that is mutated to break it."""

import pytest

from mirelay.simulation.checker.promises import CHECKS_BY_PROMISE, find_violations
from mirelay.simulation.history import (
    FaultInjected,
    MajorityOutage,
    Outage,
    RequestSent,
)
from tests.simulation.sample_run import HOLDER, create_sample_run

CASES = []


def expect_violation(check_name, message):
    def register_case(mutate_run):
        CASES.append(pytest.param(mutate_run, check_name, message, id=mutate_run.__name__))
        return mutate_run

    return register_case


def remove_event(run, event):
    run.find_entry(event)["events"].remove(event)


def duplicate_event(run, event):
    run.find_entry(event)["events"].append(dict(event))


def append_transfer(run, source, destination, amount):
    transfer = {"type": "transfer", "source": source, "destination": destination, "amount": amount}
    run.entries[-1]["events"].append(transfer)


@expect_violation("check_acknowledged_requests", "final ledger is None")
def lose_acknowledged_entry(run):
    run.entries.pop()


@expect_violation("check_observed_versions", "saw version 2")
def replace_observed_version(run):
    run.find_events("version_accepted")[1]["weights_hash"] = "f" * 64


@expect_violation("check_stored_weights", "replica 1 rebuilt version 1 with hash None")
def lose_old_version(run):
    run.replace_record(run.records[-1], weights_hashes=("0" * 64, None, "4" * 64))


@expect_violation("check_stored_weights", "only 1 of 3")
def observe_minority(run):
    run.records.pop()


def change_members(run, entry_index, *changes):
    run.entries[entry_index]["events"] += [
        {"type": f"member_{name}", "role": "replica", "index": index} for name, index in changes
    ]


@expect_violation("check_stored_weights", "only 2 of 5")
def observe_minority_of_grown_network(run):
    change_members(run, -1, ("promoted", 3), ("promoted", 4))


@expect_violation("check_stored_weights", "only 1 of 3")
def observe_removed_replica(run):
    change_members(run, -1, ("promoted", 3), ("removed", 0))


@expect_violation("check_ledger_time", "more than real time")
def count_time_without_majority_of_remaining_replicas(run):
    change_members(run, 1, ("removed", 1))
    run.records.append(Outage(0, "kill", 5.0, 15.0))


@expect_violation("check_hash_chain", "does not match its content")
def alter_entry(run):
    run.entries[3]["time_ms"] += 1


@expect_violation("check_hash_chain", "does not follow")
def remove_entry(run):
    del run.entries[3]


@expect_violation("check_forfeits", "turn 2 is rejected for harm, which is no exact check")
def forfeit_on_one_statistical_test(run):
    for event in run.find_events("turn_closed"):
        event["reason_code"] = event["reason_code"].replace("norm_too_large", "harm")


def append_inverse(run, percent):
    head = run.find_events("version_accepted")[-1]
    fields = {"version": head["version"] + 1, "parent_version": head["version"], "turn_id": None}
    inverse = {"version": 1, "percent": percent, "segments": []}
    run.entries[-1]["events"].append(head | fields | {"inverse": inverse})


@expect_violation("check_inverses", "no report on the parent")
def append_unsigned_inverse(run):
    append_inverse(run, 100)


@expect_violation("check_undone_turns", "leaves 25% of a whole undo")
def subtract_part_of_a_backdoor(run):
    undo = {"version": 1, "is_whole": True}
    run.entries[-1]["events"].append({"type": "undo_requested", "undo": undo})
    append_inverse(run, 75)


@expect_violation("check_undone_turns", "subtracts more of 1")
def subtract_delta_twice(run):
    append_inverse(run, 75)
    append_inverse(run, 50)


@expect_violation("check_undone_turns", "submitted on the overturned versions [1]")
def keep_overturned_version(run):
    accepted = run.find_events("version_accepted")[0]
    fields = {"turn_id": accepted["turn_id"], "outcome": "overturned"}
    run.find_entry(accepted)["events"].append(run.find_events("turn_closed")[0] | fields)


@expect_violation("check_undone_turns", "over 64 turns overtook the undo of 1")
def starve_undo(run):
    request = {"type": "undo_requested", "undo": {"version": 1, "is_whole": True}}
    run.entries[-1]["events"] += [request, *65 * run.find_events("turn_submitted")[-1:]]


@expect_violation("check_single_child", "child of 0")
def fork_lineage(run):
    run.find_events("version_accepted")[1]["parent_version"] = 0


@expect_violation("check_fencing", "already closed")
def accept_expired_turn(run):
    run.find_events("version_accepted")[1]["turn_id"] = 3


@expect_violation("check_fencing", "submitted on parents [0]")
def accept_turn_on_old_parent(run):
    run.find_events("role_changed", turn_id=4)[0]["parent_version"] = 0


@expect_violation("check_fencing", "submitted the hashes")
def accept_other_weights(run):
    run.find_events("turn_submitted", turn_id=4)[0]["weights_hash"] = "f" * 64


@expect_violation("check_monotonic_reads", "saw version 0 after version 2")
def read_stale_head_after_restart(run):
    run.replace_record(run.find_exchanges("/v1/head")[0], sent_s=1000.0, received_s=1001.0)


@expect_violation("check_prefix_reads", "ledger_hash")
def read_forked_head(run):
    run.find_exchanges("/v1/head")[5].response["ledger_hash"] = "f" * 64


@expect_violation("check_prefix_reads", "the hash of entry")
def read_forked_entry(run):
    run.find_exchanges("/v1/ledger")[5].response[0]["events"] = []


@expect_violation("check_prefix_reads", "books.reward_pool")
def read_wrong_books(run):
    run.find_exchanges("/v1/status")[5].response["books"]["reward_pool"] += 1


@expect_violation("check_prefix_reads", "balance is")
def read_wrong_balance(run):
    run.find_exchanges("/v1/accounts")[5].response["balance"] += 1


@expect_violation("check_prefix_reads", "version of turn 1")
def read_uncommitted_acceptance(run):
    run.find_exchanges("/v1/turns/1")[0].response["version"] = 1


@expect_violation("check_prefix_reads", "deferral of turn 3")
def read_turn_without_its_deferral(run):
    run.find_exchanges("/v1/turns/3")[-1].response["deferral"] = None


@expect_violation("check_prefix_reads", "final ledger ends")
def read_uncommitted_index(run):
    run.replace_record(run.find_exchanges("/v1/head")[-1], ledger_index=len(run.entries) + 1)


@expect_violation("check_replica_agreement", "replica 1")
def fork_replica(run):
    hashes = run.records[-1].entry_hashes
    run.replace_record(run.records[-1], entry_hashes=(*hashes[:-1], "f" * 64))


@expect_violation("check_refusals", "was refused, but it was applied")
def apply_refused_request(run):
    exchange = run.find_exchanges("/v1/requests")[-1]
    run.replace_record(exchange, status=503, response={"code": "not_leader"})


@expect_violation("check_refusals", "no submission")
def reject_refused_submission(run):
    remove_event(run, run.find_events("turn_submitted", turn_id=2)[0])


@expect_violation("check_idempotence", "applied 2 times")
def apply_request_twice(run):
    duplicate_event(run, run.find_events("request_applied")[0])


@expect_violation("check_single_reward", "rewarded again")
def pay_twice(run):
    duplicate_event(run, run.find_events("transfer", source="reserved:1")[0])


@expect_violation("check_single_reward", "without closing it as paid")
def reward_rejected_turn(run):
    run.find_events("transfer", source="reserved:2")[0]["destination"] = HOLDER.public_key


@expect_violation("check_single_reward", "without a reservation")
def pay_from_pool(run):
    append_transfer(run, "reward_pool", HOLDER.public_key, 1)


@expect_violation("check_payment_conditions", "its window ends")
def pay_before_window_end(run):
    run.find_events("version_accepted")[1]["window_end_ms"] += 60_000


@expect_violation("check_payment_conditions", "its window ends")
def shorten_window(run):
    run.entries[0]["events"][0]["genesis"]["parameters"]["window_ms"] += 60_000


@expect_violation("check_payment_conditions", "no audit")
def pay_without_audit(run):
    remove_event(run, run.find_events("turn_audited")[0])


@expect_violation("check_payment_conditions", "challenge 1")
def pay_with_open_challenge(run):
    remove_event(run, run.find_events("challenge_closed")[0])


@expect_violation("check_ledger_time", "more than real time")
def run_clock_fast(run):
    for entry in run.entries:
        entry["time_ms"] = round(1.05 * entry["time_ms"])


@expect_violation("check_ledger_time", "more than real time")
def count_time_without_majority(run):
    run.records += [Outage(0, "kill", 5.0, 15.0), Outage(2, "kill", 10.0, 13.0)]


@expect_violation("check_ledger_time", "more than real time")
def count_time_in_a_partition_without_majority(run):
    run.records.append(MajorityOutage(10.0, 13.0))


@expect_violation("check_outcome_amounts", "turn 3 closed as abandoned with forfeited=1")
def charge_abandoned_turn(run):
    run.find_events("turn_closed", turn_id=3)[0].update(forfeited=1, refunded=399)


@expect_violation("check_outcome_amounts", "turn 2 closed as voided with forfeited=400")
def charge_voided_turn(run):
    run.find_events("turn_closed", turn_id=2)[0]["outcome"] = "voided"


@expect_violation("check_forfeits", "turn 1 is overturned without")
def overturn_after_dismissed_challenge(run):
    run.find_events("turn_closed", turn_id=1)[0]["outcome"] = "overturned"


@expect_violation("check_deferred_deposits", "returned 399 of 400")
def return_part_of_deferred_deposit(run):
    charge_abandoned_turn(run)


@expect_violation("check_deferred_deposits", "before release_ms")
def return_deferred_deposit_early(run):
    run.find_events("turn_deferred")[0]["deferral"]["release_ms"] += 1


@expect_violation("check_deferred_deposits", "is delayed by 999 ms")
def shorten_deferral(run):
    run.find_events("turn_deferred")[0]["deferral"]["release_ms"] -= 1


@expect_violation("check_deferred_deposits", "was not locked")
def transfer_deferred_deposit_early(run):
    (transfer,) = run.find_events("transfer", source="deposit:3")
    remove_event(run, transfer)
    run.find_entry(run.find_events("turn_deferred")[0])["events"].append(transfer)


@expect_violation("check_ledger_time", "decreases")
def reverse_clock(run):
    run.entries[5]["time_ms"] = 0


@expect_violation("check_single_settlement", "closed 0 times")
def leave_turn_open(run):
    remove_event(run, run.find_events("turn_closed", turn_id=3)[0])


@expect_violation("check_single_settlement", "closed 2 times")
def close_turn_twice(run):
    duplicate_event(run, run.find_events("turn_closed", turn_id=3)[0])


@expect_violation("check_outcome_amounts", "forfeited=0")
def refund_rejected_turn(run):
    run.find_events("turn_closed", turn_id=2)[0].update(forfeited=0, refunded=400)


@expect_violation("check_outcome_amounts", "reward=101")
def exceed_reward_cap(run):
    run.find_events("turn_closed", turn_id=1)[0]["reward"] = 101


@expect_violation("check_outcome_amounts", "differs from deposit")
def refund_too_little(run):
    run.find_events("turn_closed", turn_id=1)[0]["refunded"] -= 1


@expect_violation("check_outcome_amounts", "1 accepted versions")
def void_accepted_turn(run):
    run.find_events("turn_closed", turn_id=1)[0]["outcome"] = "voided"


@expect_violation("check_settlement_transfers", "the forfeiture is 0")
def divert_forfeiture(run):
    run.find_events("transfer", source="deposit:2")[0]["destination"] = HOLDER.public_key


@expect_violation("check_balances", "has balance -1")
def overdraw_account(run):
    append_transfer(run, "e" * 64, HOLDER.public_key, 1)


@expect_violation("check_balances", "transfers 0.5")
def transfer_fraction(run):
    append_transfer(run, HOLDER.public_key, "forfeited_pool", 0.5)


@expect_violation("check_funding", "funded is")
def mint_credits(run):
    append_transfer(run, "external", HOLDER.public_key, 1)


@expect_violation("check_funding", "withdrawn is")
def withdraw_without_request(run):
    append_transfer(run, HOLDER.public_key, "withdrawn", 1)


def insert_early_event(run, event_type, **fields):
    run.entries[1]["events"].append({"type": event_type, **fields})


@expect_violation("check_assignments", "did not agree")
def lock_more_than_agreed(run):
    run.find_events("deposit_agreed")[0]["max_deposit"] -= 1


@expect_violation("check_assignments", "expected 1")
def ignore_changed_deposit(run):
    parameters = run.entries[0]["events"][0]["genesis"]["parameters"] | {"deposit": 1}
    insert_early_event(run, "parameters_changed", parameters=parameters)


@expect_violation("check_assignments", "excluded account")
def assign_to_excluded_account(run):
    insert_early_event(run, "exclusion_changed", account_id=HOLDER.public_key, is_excluded=True)


@expect_violation("check_assignments", "after the network closed")
def assign_in_closed_network(run):
    insert_early_event(run, "network_closed")


@expect_violation("check_payout_batches", "payout batch 2")
def record_payout_batch_twice(run):
    event = {"type": "payouts_recorded", "batch": {"number": 1, "withdrawal_count": 1}}
    run.entries[-1]["events"] += [event, event]


@expect_violation("check_transitions", "turn 4 is training, so turn_submitted cannot follow")
def submit_without_recorded_parent(run):
    remove_event(run, run.find_events("role_changed", turn_id=4)[0])


@expect_violation("check_transitions", "turn 3 is deferred, so paid cannot follow")
def pay_deferred_turn(run):
    run.find_events("turn_closed", turn_id=3)[0]["outcome"] = "paid"


@expect_violation("check_transitions", "turns [2, 4] await the gate")
def submit_during_gate(run):
    remove_event(run, run.find_events("turn_closed", turn_id=2)[0])


@expect_violation("check_transitions", "turns [2, 3] are pending with pipeline_depth=1")
def exceed_member_limit(run):
    submit_during_gate(run)
    run.entries[0]["events"][0]["genesis"]["parameters"]["pipeline_depth"] = 1


@expect_violation("check_signed_parents", "turn 4 got parent_version=9")
def record_another_parent(run):
    run.find_events("role_changed", turn_id=4)[0]["parent_version"] = 9


@expect_violation("check_signed_parents", "turn 4 signed the parent (1, '1111")
def submit_for_other_weights_of_the_parent(run):
    run.find_events("version_accepted")[0]["weights_hash"] = "f" * 64


@expect_violation("check_signed_parents", "turn 4 signed the parent None")
def submit_for_another_account(run):
    run.find_events("turn_assigned", turn_id=4)[0]["account_id"] = "e" * 64


def test_correct_run_has_no_violation():
    run = create_sample_run()
    outcomes = {event["turn_id"]: event["outcome"] for event in run.find_events("turn_closed")}
    assert outcomes == {1: "paid", 2: "rejected", 3: "abandoned", 4: "paid"}
    assert find_violations(*run.create_views()) == []


@pytest.mark.parametrize(("mutate_run", "check_name", "message"), CASES)
def test_mutated_run_is_detected(mutate_run, check_name, message):
    run = create_sample_run()
    mutate_run(run)
    messages = [v.message for v in find_violations(*run.create_views()) if v.check == check_name]
    assert any(message in text for text in messages), messages


def test_every_check_has_a_mutated_run():
    names = {check.__name__ for checks in CHECKS_BY_PROMISE.values() for check in checks}
    assert {case.values[1] for case in CASES} == names


def test_two_of_five_replicas_are_no_outage():
    run = create_sample_run()
    change_members(run, 1, ("promoted", 3), ("promoted", 4))
    run.records += [Outage(0, "kill", 5.0, 15.0), Outage(2, "kill", 10.0, 13.0)]
    assert "check_ledger_time" not in {item.check for item in find_violations(*run.create_views())}


def test_concurrent_reads_and_minority_outages_are_not_violations():
    run = create_sample_run()
    run.replace_record(run.find_exchanges("/v1/head")[0], received_s=1000.0)
    run.records += [Outage(0, "kill", 5.0, 15.0), Outage(1, "kill", 15.0, 25.0)]
    assert find_violations(*run.create_views()) == []


@pytest.mark.parametrize("kill_delay_s", [0.01, 9])
@pytest.mark.parametrize("request_in_flight", [None, "same", "other"])
def test_refused_request_may_be_applied_only_if_a_retry_was_in_flight(
    kill_delay_s, request_in_flight
):
    run = create_sample_run()
    first_exchange, *_, exchange = run.find_exchanges("/v1/requests")
    run.replace_record(exchange, status=503, response={"code": "not_leader"})
    name, kill_s = exchange.client_id, exchange.received_s + kill_delay_s
    run.records += [
        RequestSent(name, exchange.sent_s, exchange.request),
        FaultInjected("kill", name, "none", (name,), {}, kill_s, kill_s + 1, True, False, ()),
    ]
    if request_in_flight:
        request = (exchange if request_in_flight == "same" else first_exchange).request
        run.records.append(RequestSent(name, kill_s - 0.001, request))
    checks = [violation.check for violation in find_violations(*run.create_views())]
    assert ("check_refusals" in checks) == (request_in_flight != "same")


def test_request_with_unknown_outcome_may_be_applied():
    run = create_sample_run()
    exchange = run.find_exchanges("/v1/requests")[-1]
    run.replace_record(exchange, status=None, response=None, ledger_index=None)
    assert find_violations(*run.create_views()) == []
