"""Checks the promises entry by entry, from events alone and without the ledger's own logic.

The amounts of settlements are left to the history checker.
"""

from collections import Counter

from blake3 import blake3

from mirelay.protocol import events
from mirelay.protocol.records import Outcome
from mirelay.protocol.steering import Steering

FAILING_AUDIT_TIMEOUT_MS = 3_600_000  # docs/validation.md


class PromiseOracle:
    def __init__(self, genesis_entry):
        genesis = genesis_entry.events[0].genesis
        self.parameters = genesis.parameters
        self.last_entry = genesis_entry
        self.balances = Counter()
        self.assignments = {}
        self.holder_parents = {}
        self.terms = {}
        self.agreed_deposits = {}
        self.excluded_ids = set()
        self.is_closed = False
        self.acceptances = {}
        self.closures = {}
        self.deferrals = {}
        self.audited_turn_ids = set()
        self.challenges = {}
        self.request_ids = set()
        self.upheld_outcomes = {}  # By turn id.
        self.rotated_turn_ids = set()  # They were open during a rotation, and never forfeit.
        self.weights_hashes = [genesis.weights_hash]
        self.lineages = [()]  # By version: the turns that its weights consist of.
        self.inverses = [()]  # By version: the turn and the percentage of each that they contain.
        self.pending_undo_ids = set()
        self.steering_history = [Steering()]
        self.is_restoring = False  # True from a restore's version until its steering record.

    def check_entry(self, entry):
        assert entry.index == self.last_entry.index + 1
        assert (entry.previous_hash, entry.hash) == (
            self.last_entry.hash,
            blake3(entry.body).hexdigest(),
        )
        self.last_entry = entry
        for event in entry.events:
            self._check_event(event)
            if not isinstance(event, events.UndoRequested):
                self.is_restoring = getattr(event, "restored_version", None) is not None
        self._check_closure_transfers(entry)
        self._check_locked_credits()
        for turn_id in (
            {*self.lineages[-1]} - self.pending_undo_ids - dict(self.inverses[-1]).keys()
        ):
            closure = self.closures.get(turn_id)
            assert closure is None or closure.outcome in (Outcome.PAID, Outcome.VOIDED)
            assert turn_id not in self.upheld_outcomes
        open_turn_ids = self.acceptances.keys() - self.closures.keys() - self.deferrals.keys()
        assert not any(map(self._is_payable, open_turn_ids))
        max_backlog = self.parameters.max_audit_backlog
        assert len(open_turn_ids - self.audited_turn_ids) <= max_backlog

    def sum_balances(self, prefix):
        return sum(amount for name, amount in self.balances.items() if name.startswith(prefix))

    def _check_event(self, event):
        match event:
            case events.Transfer():
                self.balances[event.source] -= event.amount
                self.balances[event.destination] += event.amount
                assert event.amount > 0
                assert event.source == "external" or self.balances[event.source] >= 0
                assert not event.source.startswith("sponsored:") or "deposit:" in event.destination
            case events.RequestApplied():
                assert event.request_id not in self.request_ids
                self.request_ids.add(event.request_id)
            case events.ParametersChanged():
                self.parameters = event.parameters
            case events.DepositAgreed():
                self.agreed_deposits[event.account_id] = event.max_deposit
            case events.ExclusionChanged():
                self.excluded_ids.discard(event.account_id)
                self.excluded_ids.update([event.account_id] * event.is_excluded)
            case events.SecretRotated():
                self.rotated_turn_ids |= self.assignments.keys() - self.closures.keys()
            case events.NetworkClosed():
                self.is_closed = True
            case events.TicketIssued():
                assert not self.is_closed and event.account_id not in self.excluded_ids
            case events.TurnAssigned():
                assert not self.is_closed and event.account_id not in self.excluded_ids
                assert event.deposit <= self.agreed_deposits[event.account_id]
                backlog = self.acceptances.keys() - self.closures.keys() - self.audited_turn_ids
                backlog -= self.deferrals.keys()
                assert len(backlog) < self.parameters.max_audit_backlog
                self.terms[event.turn_id] = self.parameters
                assert event.turn_id not in self.assignments
                assert event.parent_version == len(self.lineages) - 1
                self.assignments[event.turn_id] = event
            case events.UndoRequested(undo=undo):
                self.pending_undo_ids.add(self.lineages[undo.version][-1])
            case events.UndoCancelled():
                self.pending_undo_ids.remove(self.lineages[event.version][-1])
            case events.SteeringChanged(steering=steering):
                if self.is_restoring:
                    assert steering.rate_factor == self._find_surviving_steering().rate_factor
                else:
                    previous_micros = self.steering_history[-1].rate_factor_micros
                    halved_micros = max((previous_micros + 1) // 2, 31_250)
                    assert steering.rate_factor_micros in (previous_micros, halved_micros)
                self.steering_history.append(steering)
            case events.RoleChanged():
                assert event.turn_id not in self.holder_parents
                self.holder_parents[event.turn_id] = event.parent_version
            case events.VersionAccepted():
                self._check_version(event)
            case events.TurnDeferred():
                self.deferrals[event.turn_id] = event.deferral
                if event.turn_id in self.acceptances:
                    assert self.upheld_outcomes[event.turn_id] is Outcome.VOIDED
                    assert event.deferral.release_ms > self.acceptances[event.turn_id].window_end_ms
            case events.TurnAudited():
                self.audited_turn_ids.add(event.turn_id)
            case events.ChallengeOpened(challenge=challenge):
                assert self.last_entry.time_ms < self.acceptances[challenge.turn_id].window_end_ms
                self.challenges[challenge.challenge_id] = challenge
            case events.ChallengeClosed():
                challenge = self.challenges.pop(event.challenge_id)
                if event.is_upheld:
                    is_voided = challenge.evidence or event.turn_id in self.rotated_turn_ids
                    outcome = Outcome.VOIDED if is_voided else Outcome.OVERTURNED
                    self.upheld_outcomes[event.turn_id] = outcome
            case events.TurnClosed():
                self._check_closure(event)

    def _find_surviving_steering(self):
        """Return the newest record that has no limits, or whose version the head contains."""
        return next(
            item
            for item in reversed(self.steering_history)
            if item.limits_json is None
            or all(
                history[-1][: len(history[item.version])] == history[item.version]
                for history in (self.lineages, self.inverses)
            )
        )

    def _check_version(self, event):
        assert (event.version, event.parent_version) == (len(self.lineages), event.version - 1)
        inverses = self.inverses[-1]
        if event.inverse:
            lineage, turn_id = self.lineages[-1], self.lineages[event.inverse.version][-1]
            assert turn_id in lineage
            self.pending_undo_ids.remove(turn_id)
            inverses += ((turn_id, event.inverse.percent),)
            assert sum(percent for item, percent in inverses if item == turn_id) <= 100
        elif event.turn_id is None:
            lineage = self.lineages[event.restored_version]
            inverses = self.inverses[event.restored_version]
            self.pending_undo_ids.intersection_update(lineage)
            assert event.weights_hash == self.weights_hashes[event.restored_version]
            assert (len(lineage), len(inverses)) < (len(self.lineages[-1]), len(self.inverses[-1]))
            assert lineage == self.lineages[-1][: len(lineage)]
        else:
            assert event.turn_id not in self.acceptances.keys() | self.closures.keys()
            assert event.parent_version == self.holder_parents[event.turn_id]
            assert (
                event.window_end_ms == self.last_entry.time_ms + self.terms[event.turn_id].window_ms
            )
            self.acceptances[event.turn_id] = event
            lineage = (*self.lineages[-1], event.turn_id)
        self.lineages.append(lineage)
        self.inverses.append(inverses)
        self.weights_hashes.append(event.weights_hash)

    def _check_closure(self, event):
        parameters = self.terms[event.turn_id]
        assert event.turn_id not in self.closures
        self.closures[event.turn_id] = event
        assert event.refunded + event.forfeited == parameters.deposit
        is_accepted = event.turn_id in self.acceptances
        is_overdue = self.is_closed and event.outcome is Outcome.VOIDED
        if any(reason.code == "audit_failing" for reason in event.reasons):
            assert is_accepted and event.outcome is Outcome.VOIDED
            assert event.turn_id not in {*self.audited_turn_ids, *self.lineages[-1]}
            window_end_ms = self.acceptances[event.turn_id].window_end_ms
            assert self.last_entry.time_ms >= window_end_ms + FAILING_AUDIT_TIMEOUT_MS
            is_overdue = True
        is_upheld = event.turn_id in self.upheld_outcomes
        assert not is_upheld or event.outcome is self.upheld_outcomes[event.turn_id]
        assert is_upheld or event.outcome is not Outcome.OVERTURNED
        assert is_accepted == (event.outcome is Outcome.PAID or is_upheld or is_overdue)
        assert event.forfeited == parameters.deposit * event.outcome.is_forfeiture
        if event.turn_id in self.deferrals and event.reason_code != "network_closed":
            assert self.last_entry.time_ms >= self.deferrals[event.turn_id].release_ms
        if event.outcome is Outcome.PAID:
            assert self._is_payable(event.turn_id)

    def _is_payable(self, turn_id):
        return (
            self.last_entry.time_ms >= self.acceptances[turn_id].window_end_ms
            and turn_id in self.audited_turn_ids
            and all(challenge.turn_id != turn_id for challenge in self.challenges.values())
        )

    def _check_closure_transfers(self, entry):
        """The amounts that `turn_closed` states are the amounts that moved."""
        moved = Counter()
        for event in entry.events:
            if isinstance(event, events.Transfer):
                moved[event.source, event.destination] += event.amount
        for event in entry.events:
            if isinstance(event, events.TurnClosed):
                assignment = self.assignments[event.turn_id]
                account, deposit = assignment.account_id, f"deposit:{event.turn_id}"
                own_refund = moved[deposit, account]
                assert own_refund <= assignment.deposit - assignment.sponsored_deposit
                assert own_refund + moved[deposit, f"sponsored:{account}"] == event.refunded
                assert moved[deposit, "forfeited_pool"] == event.forfeited
                assert moved[f"reserved:{event.turn_id}", account] == event.reward

    def _check_locked_credits(self):
        for turn_id in self.assignments:
            reserved = 0 if turn_id in self.deferrals else self.terms[turn_id].max_reward
            is_open = turn_id not in self.closures
            assert self.balances[f"deposit:{turn_id}"] == is_open * self.terms[turn_id].deposit
            assert self.balances[f"reserved:{turn_id}"] == is_open * reserved
        assert self.sum_balances("bond:") == sum(item.bond for item in self.challenges.values())
