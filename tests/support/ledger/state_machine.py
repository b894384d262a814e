import json

from hypothesis import strategies as st
from hypothesis.stateful import (
    RuleBasedStateMachine,
    initialize,
    invariant,
    precondition,
    rule,
)
from msgspec.structs import replace

from mirelay.ledger.rules.administration import find_overdue_turns
from mirelay.ledger.rules.undoing import find_due_undo
from mirelay.ledger.statement import create_statement
from mirelay.ledger.verification import verify_ledger
from mirelay.protocol import commands
from mirelay.protocol.api import Books
from mirelay.protocol.commands import GateDecision
from mirelay.protocol.enrollment import Enrollment
from mirelay.protocol.network import Member, Role
from mirelay.protocol.records import Archive
from mirelay.simulation.checker.books import check_outcome_amounts
from mirelay.simulation.checker.forfeits import check_forfeits
from mirelay.simulation.checker.ledger_view import LedgerView
from mirelay.simulation.checker.pipeline import check_signed_parents, check_transitions
from tests.ledger.driver import (
    BOND,
    CONTRIBUTORS,
    DEPOSIT,
    OPERATOR,
    TURN_TIMEOUT_MS,
    WINDOW_MS,
    LedgerDriver,
    compute_hash,
    create_key,
    create_submission,
)
from tests.ledger.promise_oracle import PromiseOracle
from tests.ledger.rejoins import check_rejoin_entries
from tests.support.findings import FULL_SCORE, HARM

KEYS = st.sampled_from(CONTRIBUTORS)
KEYS_BY_ACCOUNT = {key.public_key: key for key in CONTRIBUTORS}
AMOUNTS = st.sampled_from([1, 150, DEPOSIT, 1000])
# Selects one of the newest turns. Small offsets are usually open, and large ones closed.
OFFSETS = st.integers(0, 3)
requires_turn = precondition(lambda machine: machine.driver.state.turns)


class LedgerMachine(RuleBasedStateMachine):
    def __init__(self, coverage):
        super().__init__()
        self.coverage = coverage
        self.driver = None

    @initialize(pipeline_depth=st.sampled_from([1, 2, 4]), max_audit_backlog=st.integers(2, 4))
    def create_ledger(self, **parameters):
        self.driver = LedgerDriver.create_funded(**parameters)
        self.oracle = PromiseOracle(self.driver.entries[0])

    def select_turn(self, offset):
        """Return the id of a recent turn, and the key of its holder."""
        turns = self.driver.state.turns
        turn = turns[max(1, len(turns) - offset)]
        return turn.turn_id, KEYS_BY_ACCOUNT[turn.account_id]

    @rule(key=KEYS, amount=AMOUNTS, is_sponsored=st.booleans())
    def redeem_voucher(self, key, amount, is_sponsored):
        self.driver.redeem_voucher(key, amount, is_sponsored=is_sponsored)

    @rule(key=KEYS, amount=AMOUNTS, choice=st.integers(0, 3))
    def change_account(self, key, amount, choice):
        if choice == 3:
            self.driver.apply(commands.RequeueTicket(key.public_key))
        else:
            requests = [commands.WithdrawCredits(amount, ""), commands.JoinQueue()]
            self.driver.send(key, [*requests, commands.LeaveQueue()][choice])

    @rule(key=KEYS)
    def join_and_leave_queue(self, key):
        """Single steps cancel so few tickets that some seeds cancel none."""
        self.driver.send(key, commands.JoinQueue())
        self.driver.send(key, commands.LeaveQueue())

    @rule(choice=st.integers(0, 6), offset=OFFSETS)
    def send_operator_request(self, choice, offset):
        state = self.driver.state
        member = state.members[Role.VALIDATOR, 0]
        requests = [
            commands.RevertVersion(max(1, state.head.version - offset), ""),
            commands.FundPool(100),
            commands.SetPaused(True),
            commands.SetPaused(False),
            commands.ReplaceMember(replace(member, generation=member.generation + offset)),
            commands.CreateNetwork(state.genesis),
            commands.RotateSecret(compute_hash(str(offset))),
        ]
        if choice == 5:
            self.driver.apply(requests[choice])
        else:
            self.driver.send(OPERATOR, requests[choice])

    @rule(is_promoted=st.booleans(), is_removed=st.booleans())
    def change_replicas(self, is_promoted, is_removed):
        state = self.driver.state
        index = sum(role is Role.REPLICA for role, _ in (*state.members, *state.removed_members))
        key = create_key(f"replica {index}").public_key
        member = Member(Role.REPLICA, index, 1, key, f"https://{index}:1", f"https://{index}:2")
        self.driver.send(OPERATOR, commands.AddMember(member))
        if is_promoted:
            self.driver.apply(commands.PromoteReplica(index))
        if is_removed:
            self.driver.send(OPERATOR, commands.RemoveMember(Role.REPLICA, index))

    @rule(
        deposit=st.sampled_from([DEPOSIT, DEPOSIT, 200, 700]),
        max_reward=st.sampled_from([30, 150]),
        window_ms=st.sampled_from([WINDOW_MS // 2, WINDOW_MS]),
        turn_duration_ms=st.sampled_from([500, 1000]),
    )
    def change_parameters(self, **changes):
        self.driver.change_parameters(**changes)

    @rule(key=KEYS, choice=st.integers(0, 3), count=st.integers(0, 2))
    def administer_account(self, key, choice, count):
        self.driver.set_excluded(key, is_excluded=choice == 0)
        self.driver.send(key, commands.JoinQueue(max_deposit=300 * (count + 1)))
        if choice == 1:
            self.driver.apply(commands.RecordColdStart())

    @precondition(lambda machine: len(machine.driver.state.turns) > 8)
    @rule()
    def close_network(self):
        self.driver.send(OPERATOR, commands.CloseNetwork(""))

    @rule(key=KEYS)
    def withdraw_newest_turn(self, key):
        self.driver.assign_turn(key)
        for turn in self.driver.state.list_recent_turns(key.public_key, 1):
            self.driver.send(key, commands.WithdrawTurn(turn.turn_id))

    @rule(key=KEYS)
    def assign_turn(self, key):
        self.driver.assign_turn(key)

    @rule(key=KEYS, decision=st.sampled_from([GateDecision.ACCEPT] * 3 + list(GateDecision)))
    def finish_newest_pending_turn(self, key, decision):
        """Random single steps rarely reach acceptance, so this rule takes three at once."""
        self.driver.assign_turn(key)
        state = self.driver.state
        if turn := state.submitted_turn or next(reversed(state.pending_turns), None):
            self.driver.submit_turn(KEYS_BY_ACCOUNT[turn.account_id], turn.turn_id)
            self.driver.report_gate(turn.turn_id, decision)
        if find_due_undo(state):
            self.driver.report_undo()

    @rule(
        key=KEYS,
        challenger=KEYS,
        is_upheld=st.booleans(),
        evidence=st.sampled_from(["", "", "trigger"]),
    )
    def review_new_version(self, key, challenger, is_upheld, evidence):
        """Single steps overturn so few turns that some seeds overturn none."""
        self.finish_newest_pending_turn(key, GateDecision.ACCEPT)
        if (turn_id := self.driver.state.head.turn_id) is not None:
            self.driver.send(challenger, commands.OpenChallenge(turn_id, 4 * BOND, evidence))
            self.driver.report_challenge(self.driver.state.last_challenge_id, is_upheld=is_upheld)
            self.driver.report_audit(turn_id)

    @rule(keys=st.permutations(CONTRIBUTORS))
    def challenge_head(self, keys):
        """Single steps rarely reach several members, a rejection or a refusal."""
        for key in keys[:3]:
            self.driver.assign_turn(key)
        self.finish_newest_pending_turn(keys[0], GateDecision.REJECT)
        self.finish_newest_pending_turn(keys[2], GateDecision.REFUSE)
        self.finish_newest_pending_turn(keys[1], GateDecision.ACCEPT)

    @requires_turn
    @rule(offset=OFFSETS, order=st.permutations(range(5)), count=st.integers(1, 5))
    def race_commands_in_one_entry(self, offset, order, count):
        turn_id, key = self.select_turn(offset)
        candidates = [
            self.driver.sign(key, create_submission(turn_id, self.driver.state.head)),
            self.driver.sign(key, create_submission(turn_id, self.driver.state.versions[0])),
            self.driver.sign(key, commands.WithdrawTurn(turn_id)),
            commands.ExpireTurn(turn_id, ()),
            commands.VoidTurn(turn_id, ()),
        ]
        self.driver.apply(*(candidates[index] for index in order[:count]))

    @requires_turn
    @rule(
        offset=OFFSETS,
        decision=st.sampled_from(GateDecision),
        percent=st.sampled_from([100, 100, 50]),
    )
    def report_gate(self, offset, decision, percent):
        self.driver.report_gate(self.select_turn(offset)[0], decision, percent)

    @requires_turn
    @rule(offset=OFFSETS, score=st.integers(0, FULL_SCORE))
    def report_audit(self, offset, score):
        self.driver.report_audit(self.select_turn(offset)[0], score)

    @requires_turn
    @rule(offset=OFFSETS, key=KEYS)
    def open_challenge(self, offset, key):
        self.driver.send(key, commands.OpenChallenge(self.select_turn(offset)[0], 4 * BOND))

    @precondition(lambda machine: machine.driver.state.last_challenge_id)
    @rule(offset=st.integers(0, 1), is_upheld=st.booleans())
    def report_challenge(self, offset, is_upheld):
        challenge_id = self.driver.state.last_challenge_id - offset
        self.driver.report_challenge(challenge_id, is_upheld=is_upheld)

    @precondition(lambda machine: machine.driver.state.last_challenge_id)
    @rule()
    def support_challenge(self):
        self.driver.report_first_test(self.driver.state.last_challenge_id, is_supported=True)

    @rule(finding=st.sampled_from([None, HARM]), index=st.integers(0, 1))
    def report_confirmations(self, finding, index):
        for item in list(self.driver.state.open_challenges.values()):
            self.driver.report_confirmation(item.turn_id, finding, index, item.challenge_id)
        for turn in self.driver.state.open_turns:
            self.driver.report_confirmation(turn.turn_id, finding, index)

    @rule(keys=st.permutations(CONTRIBUTORS))
    def evaluate_new_versions(self, keys):
        self.driver.change_recipe()
        for key in keys:
            self.finish_newest_pending_turn(key, GateDecision.ACCEPT)
            if version := self.driver.state.head.version:
                self.driver.report_evaluation(version)
                self.driver.report_steering()

    @rule(factor=st.sampled_from([0.4, 0.5, 2, 2.1]))
    def report_steering(self, factor):
        rate_factor_micros = int(factor * self.driver.state.steering.rate_factor_micros)
        self.driver.report_steering(rate_factor_micros=rate_factor_micros)

    @rule(key=KEYS, offset=OFFSETS, is_whole=st.booleans(), is_cancelled=st.booleans())
    def undo_version(self, key, offset, is_whole, is_cancelled):
        self.finish_newest_pending_turn(key, GateDecision.ACCEPT)
        version = max(1, self.driver.state.head.version - offset)
        self.driver.undo_version(version, is_whole=is_whole)
        if is_cancelled:
            self.driver.send(OPERATOR, commands.CancelUndo(version))

    @precondition(lambda machine: find_due_undo(machine.driver.state))
    @rule(fields=st.sampled_from([{}, {"percent": 50}, {"percent": 75}, {"finding": HARM}]))
    def report_undo(self, fields):
        self.driver.report_undo(**fields)

    @rule(elapsed_ms=st.sampled_from([1, TURN_TIMEOUT_MS, WINDOW_MS - 1, WINDOW_MS]))
    def advance_time(self, elapsed_ms):
        self.driver.advance_time(elapsed_ms)

    @rule(offset=st.integers(1, 12))
    def repeat_earlier_commands(self, offset):
        entries = self.driver.entries
        self.driver.apply(*entries[max(0, len(entries) - offset)].commands)

    @invariant()
    def check_promises(self):
        for entry in self.driver.entries[self.oracle.last_entry.index :]:
            self.oracle.check_entry(entry)
            self.coverage.update(type(event) for event in entry.events)
        balances, sum_balances = self.oracle.balances, self.oracle.sum_balances
        assert self.driver.get_books() == Books(
            funded=-balances["external"],
            balances=sum(map(balances.__getitem__, KEYS_BY_ACCOUNT)) + sum_balances("sponsored:"),
            locked=sum_balances("deposit:") + sum_balances("bond:"),
            reward_pool=balances["reward_pool"],
            reserved_rewards=sum_balances("reserved:"),
            forfeited_pool=balances["forfeited_pool"],
            withdrawn=balances["withdrawn"],
        )
        for account_id in self.driver.state.tickets:
            cover = min(item.deposit for item in self.driver.state.parameter_history)
            assert balances[account_id] + balances[f"sponsored:{account_id}"] >= cover

    @invariant()
    def check_rejoins(self):
        check_rejoin_entries(self.driver.ledger)

    @invariant()
    def check_statements(self):
        state = self.driver.state
        statements = [create_statement(state, account_id) for account_id in state.account_turn_ids]
        for item in statements:
            credits = (item.vouchers, item.rewards, item.challenge_awards)
            debits = (item.forfeited_deposits, item.forfeited_bonds, item.withdrawn, item.locked)
            assert min(credits + debits) >= 0
            assert sum(credits) - sum(debits) == item.balance >= item.withdrawable
            turns = [state.turns[turn_id] for turn_id in state.account_turn_ids[item.account_id]]
            settlements = [turn.settlement for turn in turns if turn.settlement]
            assert item.rewards == sum(settlement.reward for settlement in settlements)
            assert item.forfeited_deposits == sum(
                settlement.forfeited for settlement in settlements
            )
        assert sum(item.locked for item in statements) == self.driver.get_books().locked

    def teardown(self):
        """Every reachable state can settle, and its export replays to the same hash."""
        if (driver := self.driver) is None:
            return
        if len(driver.entries) % 2:
            # Without a validator, only challenged rewards stay open.
            disputed = [t for t in driver.state.open_turns if t.audit and t.open_challenge_count]
            bonds = [c.bond for t in disputed for c in driver.state.get_challenges(t.turn_id)]
            driver.send(OPERATOR, commands.CloseNetwork(""))
            driver.advance_time(WINDOW_MS + driver.state.parameters.gate_timeout_ms)
            driver.apply(*find_overdue_turns(driver.state, driver.state.time_ms))
            books = driver.get_books()
            assert (driver.state.open_turns, driver.state.tickets) == (disputed, {})
            assert books.locked == sum(bonds) + sum(turn.deposit for turn in disputed)
            terms = map(driver.state.get_terms, disputed)
            assert books.reserved_rewards == sum(item.max_reward for item in terms)
        for turn in driver.state.pending_turns:
            driver.apply(commands.VoidTurn(turn.turn_id, ()), commands.ExpireTurn(turn.turn_id, ()))
        for challenge_id in list(driver.state.open_challenges):
            driver.report_challenge(challenge_id, is_upheld=False)
        for challenge in list(driver.state.open_challenges.values()):
            driver.report_confirmation(challenge.turn_id, None, 1, challenge.challenge_id)
        for turn in driver.state.unaudited_turns:
            driver.report_audit(turn.turn_id)
        driver.advance_time(4 * WINDOW_MS)
        archive = Archive(
            "https://archive.invalid", max(driver.state.head.version, 1), "https://second.invalid"
        )
        driver.send(OPERATOR, commands.SetEnrollment(Enrollment()))
        driver.send(OPERATOR, commands.SetMirrors((archive.url,)))
        driver.send(OPERATOR, commands.SetArchivePolicy(None))
        driver.send(OPERATOR, commands.ArchiveVersions(archive, 0))
        self.check_promises()
        assert self.oracle.closures.keys() == self.oracle.assignments.keys()
        lines = driver.export_lines()
        assert verify_ledger(lines).ledger_hash == driver.entries[-1].hash
        view = LedgerView([json.loads(line) for line in lines])
        assert [*check_outcome_amounts(view, None), *check_transitions(view, None)] == []
        assert [*check_forfeits(view, None), *check_signed_parents(view, None)] == []
        self.coverage.update(closure.outcome for closure in self.oracle.closures.values())
